#!/usr/bin/python3
"""`stragglers` gives too low an excess for a lag that passes through several regions.

Trigger: in one step a rank takes twice its 100 ms in r0, and 60% more in four other regions, which is 340 ms in all.
CONTROL=1 has all 340 ms in r0.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

work = even_work(np.random.default_rng(1), 300, 64, [100] * 5)
work[150, 7] += [340, 0, 0, 0, 0] if CONTROL else [100, 60, 60, 60, 60]
trace = trace_of(work)
show("stragglers", trace)
excess = sum(of["excess_ns"] for of in stragglers(trace) if of["ranks"] == [7]) / 1e6
verdict(abs(excess - 340) > 34, "an excess of 340 ms", f"{excess:.0f} ms")
