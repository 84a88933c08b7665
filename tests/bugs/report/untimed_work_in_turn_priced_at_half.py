#!/usr/bin/python3
"""Two ranks that are slow in untimed code at different times: the saving is half the truth, with no range.

Trigger: real processes with a barrier. Rank 1 sleeps 30 ms outside any region in steps 0-59, and rank 4 in steps
60-119. That costs 3.6 s. The report says that fixing it saves 1.8 s, and calls the rest "communication or turns".
CONTROL=1: both are slow in steps 0-59, which costs 1.8 s.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, run_for_real, setup_failed, verdict

work = even_work(np.random.default_rng(1), 120, 6, [10, 10, 0])
work[:60, 1, 2] = 30
work[slice(0, 60) if CONTROL else slice(60, 120), 4, 2] = 30
true = work[:, :, 2].max(axis=1).sum() * 1e6
found = [of for of in report(run_for_real(work, untimed=2)[0])["findings"] if of["kind"] == "untimed_work"]
if not found:
    setup_failed("no untimed work was found; the machine may be too busy")
verdict(found[0]["most_ns"] < 0.75 * true, f"a saving of about {true / 1e9:.1f} s", found[0]["text"])
