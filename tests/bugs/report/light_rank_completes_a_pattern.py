#!/usr/bin/python3
"""`report` names a light rank in an overload, because it completes a pattern.

Trigger: every fourth of 256 ranks takes 6% longer, but for rank 32, under noise of 10%. CONTROL=1 has 1% of noise.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

HEAVY = [rank for rank in range(0, 256, 4) if rank != 32]
wrong = []
for seed in range(6):
    work = even_work(np.random.default_rng(seed), 100, 256, [100], 0.01 if CONTROL else 0.1)
    work[:, HEAVY] *= 1.06
    wrong += [(seed, of["text"]) for of in report(trace_of(work))["findings"] if 32 in of["ranks"]]
verdict(bool(wrong), "no finding with rank 32", wrong[:2])
