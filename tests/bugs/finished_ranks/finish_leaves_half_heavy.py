#!/usr/bin/python3
"""`report` names light ranks as overloaded, if an early finish leaves exactly half of a few ranks heavy.

Trigger: no fault. Five of eight ranks take 60% longer, and two of those finish after step 40 of 300.
CONTROL=1 lets every rank run to the end.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_with_ends, verdict

HEAVY = [0, 1, 3, 4, 5]
wrong = []
for seed in range(20):
    work = even_work(np.random.default_rng(seed), 300, 8, [8])
    work[:, HEAVY] *= 1.6
    ends = [41 if rank in (0, 3) and not CONTROL else 300 for rank in range(8)]
    found = [of["ranks"] for of in report(trace_with_ends(work, ends))["findings"] if of["kind"] == "overloaded"]
    if {rank for ranks in found for rank in ranks} != set(HEAVY):
        wrong.append((seed, found))
verdict(bool(wrong), f"only ranks {HEAVY}", wrong)
