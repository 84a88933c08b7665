#!/usr/bin/python3
"""Rank 0's regular output fills the list of `stragglers`, if it runs through three regions whose times vary.

Trigger: every 50 steps rank 0 packs, compresses and writes, for about 45 ms each, give or take 30%. Another rank
stalls once for 100 ms, and is buried among them.
CONTROL=1: the three take the same time in every output, and one is the longest.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

rng = np.random.default_rng(1)
work = even_work(rng, 1000, 64, [60, 1, 1, 1], 0.05)
work[49::50, 0, 1:] += [30, 75, 30] if CONTROL else 45 * rng.lognormal(0, 0.3, (20, 3))
work[333, 17, 0] += 100
trace = trace_of(work)
show("stragglers", trace)
came = [of["first_step"] for of in stragglers(trace)]
verdict(came != [333], "only the stall in step 333", came)
