#!/usr/bin/python3
"""Periodic work that begins after a spin-up, or stops early, is told as lasting the whole run, at a time it never
took.

Trigger: 64 ranks with 1% noise; rank 9 takes 150 ms in place of 50 in every tenth step from step 400 of 1,280. The
report has "119 ms a step ... in 128 steps among steps 0-1270"; from step 200, "every 10 steps from step 0".
CONTROL=1 begins at step 0.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

came, bug = [], False
for first, end in [(0, 1280)] if CONTROL else [(200, 1280), (400, 1280), (0, 900)]:
    work = even_work(np.random.default_rng(1), 1280, 64, [100, 50])
    work[first:end:10, 9, 1] += 100
    found = [finding for finding in report(trace_of(work))["findings"] if finding["ranks"] == [9]]
    print(f"truth: steps {first}-{end - 10};", [finding["text"] for finding in found])
    came.append([(of["first_step"], of["first_step"] + of["steps"] - 1) for of in found])
    bug |= not found or abs(came[-1][0][0] - first) > 20 or abs(came[-1][0][1] - end) > 30
verdict(bug, "the true first and last steps", came)
