#!/usr/bin/python3
"""`stragglers` says "No stragglers" of a rank that is threefold slow in steps 0-19, and lists it if that is steps
1-20.

Trigger: 64 ranks with 1% noise; rank 7 takes 300 ms in place of 100 in steps 0-19. CONTROL=1 begins at step 1.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

work = even_work(np.random.default_rng(1), 256, 64, [100, 50])
work[int(CONTROL):int(CONTROL) + 20, 7, 0] *= 3
trace = trace_of(work)
show("stragglers", trace)
came = [(episode["first_step"], episode["steps"], episode["ranks"]) for episode in stragglers(trace)]
verdict(not any(ranks == [7] for _, _, ranks in came), "an episode of rank 7", came)
