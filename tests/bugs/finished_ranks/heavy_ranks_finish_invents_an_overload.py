#!/usr/bin/python3
"""When some overloaded ranks finish, `report` calls all other ranks overloaded from then on, the light ones too.

Trigger: no fault. Half of 16 ranks take 30% longer, and three to five of those finish early. The true overload is
also told as smaller than it is. CONTROL=1 lets every rank run to the end.
"""
import re

import numpy as np

from lib.answers import CONTROL, even_work, report, trace_with_ends, verdict

wrong = []
for seed in range(12):
    rng = np.random.default_rng(seed)
    heavy = rng.choice(16, 8, replace=False).tolist()
    work = even_work(rng, 300, 16, [8])
    work[:, heavy] *= 1.3
    end = 300 if CONTROL else 45 + 20 * seed
    ends = [end if rank in heavy[:3 + seed % 3] else 300 for rank in range(16)]
    found = [of for of in report(trace_with_ends(work, ends))["findings"] if of["kind"] == "overloaded"]
    percents = [float(re.search(r"took ([\d.]+)% longer", of["text"])[1]) for of in found]
    if {rank for of in found for rank in of["ranks"]} != set(heavy) or max(abs(of - 30) for of in percents) > 3:
        wrong.append((seed, sorted(heavy), [of["ranks"] for of in found], percents))
verdict(bool(wrong), "only the heavy ranks, with 30%", wrong)
