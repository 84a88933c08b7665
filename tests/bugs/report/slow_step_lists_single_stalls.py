#!/usr/bin/python3
"""`stragglers` lists a step that is slow on all ranks, such as an epoch's first, as stalls of single ranks.

Trigger: loading takes 3 ms, but 0.3 to 3 s in every hundredth step. CONTROL=1 makes that 2 s on all. In either, one
rank takes fifty minutes in one of those steps, which is a stall.
"""
import numpy as np
from lib.answers import CONTROL, even_work, stragglers, trace_of, verdict

came = []
for ranks in (8, 32, 128):
    rng = np.random.default_rng(1)
    work = even_work(rng, 300, ranks, [3, 100], 0.05)
    work[::100, :, 0] = 2000 * rng.uniform(0.98, 1.02, (3, ranks)) if CONTROL else rng.uniform(300, 3000, (3, ranks))
    work[200, 5, 0] = 3e6
    came.append([(of["first_step"], of["ranks"]) for of in stragglers(trace_of(work))])
verdict(came != [[(200, [5])]] * 3, "rank 5's stall alone", came)
