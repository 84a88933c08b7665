#!/usr/bin/python3
"""`stragglers --regions r1` says "No stragglers" though a rank took eight times as long in r1, +280 ms.

Trigger: in one step a rank is slow in three regions, by 3, 8 and 20 times. The user selects the second.
CONTROL=1: the rank is slow in r1 alone.
"""
import numpy as np
from lib.answers import CONTROL, even_work, show, stragglers, trace_of, verdict

work = even_work(np.random.default_rng(1), 200, 64, [60, 40, 20, 30])
work[50, 7, :3] *= [1, 8, 1] if CONTROL else [3, 8, 20]
trace = trace_of(work)
show("stragglers", trace, "--regions", "r1")
came = [of["first_step"] for of in stragglers(trace, "--regions", "r1")]
verdict(came != [50], "an episode in step 50", came)
