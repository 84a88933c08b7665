#!/usr/bin/python3
"""In a long run, rank 0's output step is told as two steps, or hundreds, of a fraction of its length.

Trigger: rank 0 writes for 1 s in every 100th step, in a run so long that some steps stand for the others (over
65,536 steps, or 80 million values).
Control: 60,000 steps, which are all decoded.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

steps, wrong = (60000 if CONTROL else 70000), []
for seed, ranks in enumerate((4, 16, 64, 16)):
    work = even_work(np.random.default_rng(seed), steps, ranks, [60, 30])
    work[7::100, 0, 1] += 1000
    for finding in report(trace_of(work))["findings"]:
        claim = finding["claim"]
        if (
            finding["ranks"] == [0]
            and claim
            and (abs(claim["ns"] / 1030e6 - 1) > 0.2 or finding["touched_steps"] > 1.2 * steps / 100)
        ):
            wrong.append(finding["text"])
verdict(wrong, "rank 0 took 1.03 s in one step of every 100", f"{len(wrong)} of 4 runs say otherwise. {wrong[:1]}")
