#!/usr/bin/python3
"""A stall of 20 or 100 steps vanishes from `stragglers` if one step inside it is a gap.

Trigger: one rank takes three times as long for 20 steps, and the middle step is a gap. "No stragglers".
Control: the gap lies just after the stall.
"""
import numpy as np
from lib.answers import CONTROL, even_work, stragglers, trace_of, verdict

missed = []
for length in (20, 100):
    work = even_work(np.random.default_rng(1), 400, 64, [600, 100, 200])
    work[100:100 + length, 7, 1] *= 3
    work[100 + (length if CONTROL else length // 2)] = np.nan
    if not any(7 in episode["ranks"] for episode in stragglers(trace_of(work), "--thorough")):
        missed.append(length)
verdict(missed, "both stalls are listed", f"those of {missed} steps are not")
