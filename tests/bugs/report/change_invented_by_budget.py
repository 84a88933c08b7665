#!/usr/bin/python3
"""A run that never changes "got worse around step N", because the budget narrowed its windows there.

Trigger: imbalance that moves from step to step, and a budget at which steps lose their lists. The pace usually
leaves the last block more room, so its windows are narrower and hide less.
Control: the default budget.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

told = []
for seed, budget in enumerate((40000, 25000, 15000)):
    rng = np.random.default_rng(seed)
    work = even_work(rng, 1024, 256, [60, 30, 10], 0.03)
    work[np.arange(1024), rng.integers(256, size=1024), 0] *= 3  # One rank or another, in every step.
    change = report(trace_of(work, *([] if CONTROL else ["--budget", budget])))["change"]
    if change:
        told.append(change)
verdict(told, "no change, since the imbalance is 120% in every step", f"{len(told)} of 3 runs tell one. {told[:1]}")
