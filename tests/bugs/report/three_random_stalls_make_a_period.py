#!/usr/bin/python3
"""Three of a few random stalls that happen to be evenly spaced become "Periodic work ... every 24 steps from step
28".

Trigger: in 100 steps, ranks 4-7 stall in steps 6, 10, 28, 52, 71, 76 and 89. In the other run, of 60 steps, they
stall in steps 14, 20, 23, 36, 52 and 57, and "every 16 steps from step 20" is told beside "Stalls" of the very same
size.
CONTROL=1: one of the three is a step later.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

came = []
for steps, stalls in (100, [6, 10, 28, 52 + CONTROL, 71, 76, 89]), (60, [14, 20, 23, 36 + CONTROL, 52, 57]):
    work = even_work(np.random.default_rng(1), steps, 16, [60, 30], 0.02)
    work[stalls, 4:8, 1] += 240
    came += [of["text"] for of in report(trace_of(work))["findings"] if of["period"]]
verdict(came, "no period", came)
