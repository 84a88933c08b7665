#!/usr/bin/python3
"""`stragglers` lists few or no stalls once most steps have one, on whatever rank.

Trigger: 200 pauses among 64 ranks in 300 steps, as from a garbage collector. CONTROL=1 has 50.
"""
import numpy as np
from lib.answers import CONTROL, even_work, stragglers, trace_of, verdict

rng, steps, ranks, pauses = np.random.default_rng(1), 300, 64, 50 if CONTROL else 200
work = even_work(rng, steps, ranks, [480, 960])
places = rng.choice((steps - 10) * ranks, pauses, replace=False)
work[places // ranks + 5, places % ranks, 0] += rng.uniform(240, 320, pauses)
listed = sum(len(of["ranks"]) * of["steps"] for of in stragglers(trace_of(work)))
verdict(not 0.95 * pauses <= listed <= pauses, f"nearly all of the {pauses} pauses", listed)
