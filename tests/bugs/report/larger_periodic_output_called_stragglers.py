#!/usr/bin/python3
"""`stragglers` lists rank 0's regular checkpoints as stalls without a period, if it also writes smaller output.

Trigger: rank 0 writes for 50 ms every 10 steps, and for 500 ms more every 100. Another rank stalls once for 200 ms,
and is pushed to place 11.
CONTROL=1: there is no smaller output.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

work = even_work(np.random.default_rng(1), 1000, 32, [60, 40, 0.5])
work[9::10, 0, 2] += 0 if CONTROL else 50
work[99::100, 0, 2] += 500
work[333, 17, 0] += 200
trace = trace_of(work)
show("stragglers", trace)
came = [of["first_step"] for of in stragglers(trace)]
verdict(came != [333], "only the stall in step 333", came)
