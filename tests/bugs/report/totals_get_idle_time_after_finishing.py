#!/usr/bin/python3
"""A trace of one step, such as a profiler's totals, gets about 1% "idle after finishing", though all sums are equal.

Promise: `finished` is time "after a process's own end" (docs/reading.md).
Trigger: one window, in which no error of decoding averages out. CONTROL=1 has 50 steps.
Cause: the longest rank's decoded sum was believed if it passed the scatter of its neighbours.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_of, verdict

steps, wrong = 50 if CONTROL else 1, []
for seed in range(10):
    work = even_work(np.random.default_rng(seed), steps, 48, [400e3 / steps, 150e3 / steps], 0.03)
    work[:, 1:, 1] = 0
    headline = report(trace_of(work))["headline"]
    wrong += [headline] * ("after finishing" in headline)
verdict(bool(wrong), "no time after finishing", f"{len(wrong)} of 10 traces have some. {wrong[:1]}")
