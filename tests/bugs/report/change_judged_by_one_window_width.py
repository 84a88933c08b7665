#!/usr/bin/python3
"""Over budget, `report` tells a spell in steps 131-434 as "It got better around step 455", or misses a change.

Trigger: a budget at which windows have uneven widths, here 6 to 13 steps. Ranks 103-134 are slow in one spell. The
report's own sparkline shows it plainly.
CONTROL=1: the default budget.
"""
import numpy as np
from lib.answers import CONTROL, even_work, laggard, report, trace_of, verdict

wrong = []
for seed in range(6):
    work = even_work(np.random.default_rng(seed), 1000, 256, [60, 30, 10], 0.005)
    work[131:435, 103:135, 1] += 10
    trace = trace_of(work, *([] if CONTROL else ["--budget", 30720]))
    text = laggard("report", trace).stdout
    print(text[text.index("\nWhen"):].split("\n\n")[0])
    change = report(trace)["change"]
    if not change or abs(change["step"] - 131) > 32 or abs((change["until_step"] or 0) - 435) > 32:
        wrong.append(change and (change["step"], change["until_step"]))
verdict(wrong, "six times a spell within 32 steps of 131-434", f"{len(wrong)} others: {wrong}")
