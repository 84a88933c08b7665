#!/usr/bin/python3
"""In a long run of few ranks, `report` gives one rank the stalls of all the others.

Trigger: so many steps that some stand for the others (over 65,536 steps, or 80 million values), up to about 16
ranks, and a few long stalls on different ranks.
Control: the same stalls in 60,000 steps, which are all decoded.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

steps, wrong = (60000 if CONTROL else 70000), []
for seed in range(4):
    rng = np.random.default_rng(seed)
    work = even_work(rng, steps, 4, [60, 30])
    when, who = np.sort(rng.choice(steps, 3, replace=False)), rng.choice(4, 3, replace=False)
    work[when, who, 1] += 200_000  # Three ranks stall once each, for 200 s.
    for finding in report(trace_of(work))["findings"]:
        true_ns = 200e9 * len(set(finding["ranks"]) & set(who.tolist()))
        if finding["ranks"] and finding["least_ns"] > 1.3 * true_ns:
            wrong.append(f"ranks {who.tolist()} stalled once each, but: {finding['text']}")
verdict(wrong, "no rank is blamed for more than its own 200 s", f"{len(wrong)} such findings in 4 runs. {wrong[:1]}")
