#!/usr/bin/python3
"""At the brief's size and budget, single steps are not within 2% of their maximum.

This limit is inherent. The script checks that each widened window keeps its 2%, and that each single step is within the
error that is stated for it.
Trigger: 32,768 ranks and 40 regions with 25% noise, at the pace of 1 GB in 43,200 steps. The control has a hundred
times the budget. Needs 0.7 GB in the temporary folder.
"""
import numpy as np
from lib.values import CONTROL, folder, must, noisy_full_size_run, package, verdict

folder()
noisy_full_size_run("t.npy")
must(
    "replay",
    "t.npy",
    "--wait-regions",
    "35-39",
    "--budget",
    "100GB" if CONTROL else "1GB",
    "--expected-steps",
    43200,
    "--out",
    "t.lag",
    timeout=300,
)
true = np.load("t.npy", mmap_mode="r")
trace, ranks = package().open("t.lag"), slice(0, 4096)
windows = trace.windows()
worst = 0
for first, steps, ns in zip(windows.first_step, windows.steps, trace.values(None, ranks)):
    sums = true[first:first + steps].sum(axis=0, dtype=np.float64)
    worst = np.maximum(worst, np.abs(ns - sums[ranks]).max() / sums.max())
off = np.abs(trace.values(None, ranks, each_step=True) - true[:, ranks])
understated = np.count_nonzero(~(off <= trace.errors(None, ranks, each_step=True)))
verdict(
    worst <= 0.02 and understated == 0 and (windows.steps.max() == 1) == CONTROL,
    "every value within 2% of its window's maximum, and every step's within its stated error",
    f"up to {worst:.1%} in windows of up to {windows.steps.max()} steps, and {understated} values past their error",
)
