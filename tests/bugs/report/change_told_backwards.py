#!/usr/bin/python3
"""`report` says "It got better around step 300" of the step at which it got worse, and the reverse.

Trigger: a lasting change of imbalance, and one long serial step elsewhere (rank 0 reads the input at step 0).
Control: no long first step.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 400, 64, [70, 30])
work[300:, 9, 0] *= 1.4
if not CONTROL:
    work[0, 0, 1] += 15000
change = report(trace_of(work))["change"]
backwards = (
    change
    and abs(change["step"] - 300) < 10
    and (change["percent_imbalance_after"] < change["percent_imbalance_before"])
)
verdict(backwards, "at step 300 the imbalance rises (2% to 27%), or no change is told", change)
