#!/usr/bin/python3
"""A finding that saves nothing until another is fixed "would save" its figure, with no word of that.

Trigger: two sets of ranks that are equally slow in different regions. CONTROL=1 has them slow at different times.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 200, 64, [60, 40])
work[:100 if CONTROL else 200, 8:12, 0] += 30
work[100 if CONTROL else 0:, 40:44, 1] += 30
came = [of["text"] for of in report(trace_of(work))["findings"]]
needs = ["once the findings above are fixed" in text for text in came]
verdict(needs != [False, not CONTROL], f"the second needs the first: {not CONTROL}", came)
