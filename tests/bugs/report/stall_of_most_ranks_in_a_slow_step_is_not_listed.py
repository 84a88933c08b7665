#!/usr/bin/python3
"""`stragglers` does not list a threefold stall of most ranks, if it falls on a step that is slow for all.

Trigger: all 64 ranks take ten times as long in step 150, and 44 of them three times that. CONTROL=1 has 8 such ranks.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

stalled = list(range(8 if CONTROL else 44))
work = even_work(np.random.default_rng(1), 300, 64, [100, 50])
work[150, :, 0] *= 10
work[150, stalled, 0] *= 3
trace = trace_of(work)
show("stragglers", trace)
came = [of["ranks"] for of in stragglers(trace) if of["first_step"] == 150]
verdict(stalled not in came, f"ranks 0-{stalled[-1]} in step 150", came)
