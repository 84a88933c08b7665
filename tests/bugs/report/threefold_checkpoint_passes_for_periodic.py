#!/usr/bin/python3
"""`stragglers` leaves out a stall of 370 ms that hits one of rank 0's output steps, which take 200 ms more than others.

Trigger: the output comes every 50 steps and varies by 1%. The stall is in step 300. CONTROL=1 has it in step 333.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

step = 333 if CONTROL else 300
work = even_work(np.random.default_rng(1), 600, 64, [100, 50])
work[::50, 0, 1] += 200
work[step, 0, 1] += 370
trace = trace_of(work)
show("stragglers", trace)
came = [(episode["first_step"], episode["ranks"]) for episode in stragglers(trace)]
verdict((step, [0]) not in came, f"rank 0 at step {step}", came)
