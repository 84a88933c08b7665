#!/usr/bin/python3
"""`stragglers` leaves out a long stall if most ranks are held up in steps at its edge.

Trigger: the timings of examples/minimal.c on a busy machine. Rank 2 takes 60 ms in place of 20 in steps 20-29. Ranks
0-2 take 33 in step 19, and ranks 0-1 take 54 in step 22. CONTROL=1 leaves those out.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

work = even_work(np.random.default_rng(1), 50, 4, [20, 5])
work[20:30, 2, 0] *= 3
if not CONTROL:
    work[19, :3, 0] *= 1.65
    work[22, :2, 0] *= 2.7
trace = trace_of(work)
show("stragglers", trace)
came = [(episode["first_step"], episode["steps"], episode["ranks"]) for episode in stragglers(trace)]
verdict(sum(steps for _, steps, ranks in came if ranks == [2]) < 9, "rank 2's ten steps, or the nine but for 22", came)
