#!/usr/bin/python3
"""`report` says "all processes took longer" of steps in which a quarter of them took half as long.

Trigger: ranks 0-15 are heavy for 20 steps, then ranks 16-63 for 20, and so on.
Control: all ranks are heavy in the same steps.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 400, 64, [70, 30])
day = np.arange(400) // 20 % 2 == 0
work[~day if CONTROL else day, :16, 0] *= 2
work[~day, 16:, 0] *= 2
wrong = []
for finding in report(trace_of(work))["findings"]:
    if finding["kind"] != "slowdown":
        continue
    then = np.zeros(400, bool)
    for part in finding["claim"]["steps"].split(","):
        then[int(part.split("-")[0]):int(part.split("-")[-1]) + 1] = True
    quicker = int((work[then, :, 0].mean(axis=0) < 0.8 * work[~then, :, 0].mean(axis=0)).sum())
    if quicker > 6:
        wrong.append(f"{quicker} of 64 were quicker, but: {finding['text']}")
verdict(wrong, "no slowdown of all while some are quicker", wrong)
