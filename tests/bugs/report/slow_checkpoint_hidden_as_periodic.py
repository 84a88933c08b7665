#!/usr/bin/python3
"""`stragglers` says "No stragglers" of a 3 s stall, if it hits one of rank 0's output steps, which usually take 250
ms.

Trigger: rank 0 takes 200 ms more in r1 every 50 steps, and 3 s more than that in step 300, as when the file system
stalls during a checkpoint. CONTROL=1 has the 3 s in step 333. `report` lists the stall, and also counts it into the
output ("500 ms a step ... every 50 steps", for 250).
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

step = 333 if CONTROL else 300
work = even_work(np.random.default_rng(1), 600, 64, [100, 50])
work[::50, 0, 1] += 200
work[step, 0, 1] += 3000
trace = trace_of(work)
show("stragglers", trace)
came = [(episode["first_step"], episode["ranks"]) for episode in stragglers(trace)]
verdict((step, [0]) not in came, f"rank 0 at step {step}", came)
