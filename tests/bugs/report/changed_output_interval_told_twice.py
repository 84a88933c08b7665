#!/usr/bin/python3
"""If output comes more often from mid-run, `report` tells it as two findings of 96 stalls, where there were 75.

Trigger: rank 0 takes 250 ms in place of 50 every 20 steps, and every 5 from step 300. The first finding has all 75
steps at "194 ms a step", which none took; the second names 21 of the same steps again. CONTROL=1: always every 5.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 600, 64, [100, 50])
steps = [*range(0, 300, 5 if CONTROL else 20), *range(300, 600, 5)]
work[steps, 0, 1] += 200
found = [finding for finding in report(trace_of(work))["findings"] if finding["ranks"] == [0]]
print(*(finding["text"] for finding in found), sep="\n")
touched = sum(finding["touched_steps"] for finding in found)
verdict(not found or touched > len(steps) + 2, f"{len(steps)} steps in all", touched)
