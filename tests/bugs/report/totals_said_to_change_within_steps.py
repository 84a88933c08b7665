#!/usr/bin/python3
"""The imbalance in a trace of one step is said to change within a few steps, and weights to save next to nothing.

Trigger: six profiles with each rank's totals. CONTROL=1 spreads those over 50 steps.
"""
import numpy as np
from lib.answers import CONTROL, report, trace_of, verdict

rng = np.random.default_rng(1)
came = []
for _ in range(6):
    update = rng.permutation([143, 158, 164, 168, 178, 182, 191, 207]) * (1 + 0.01 * rng.standard_normal(8))
    work = np.stack([update, 20 * (1 + 0.04 * rng.standard_normal(8))], 1)[None].repeat(50 if CONTROL else 1, 0)
    answer = report(trace_of(work))
    came.append([round(answer["remedies"][of] / answer["imbalance_ns"], 1) for of in ("unsavable_ns", "weights_ns")])
verdict(any(unsavable > 0.1 or weights < 0.8 for unsavable, weights in came),
        "shares of 0 that change quickly, and of 1 for weights", came)
