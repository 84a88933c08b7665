#!/usr/bin/python3
"""`report` misses or misdates an overload of many ranks that begins exactly halfway through the run.

Trigger: no fault. Nearly half of the ranks take 60% longer from step 150 of 300 on. CONTROL=1: from step 140 on.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_of, verdict

FIRST = 140 if CONTROL else 150
wrong = []
for seed in range(12):
    rng = np.random.default_rng(seed)
    ranks = [8, 16, 24][seed % 3]
    heavy = sorted(rng.choice(ranks, ranks // 2 - 1, replace=False).tolist())
    work = even_work(rng, 300, ranks, [8], 0.08)
    work[FIRST:, heavy] *= 1.6
    findings = report(trace_of(work))["findings"]
    named = [(of["ranks"], of["first_step"], of["steps"]) for of in findings if of["ranks"]]
    if named != [(heavy, FIRST, 300 - FIRST)]:
        wrong.append((seed, heavy, named))
verdict(bool(wrong), f"the heavy ranks from step {FIRST} on", wrong)
