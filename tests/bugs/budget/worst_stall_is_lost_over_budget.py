#!/usr/bin/python3
"""Over budget, the run's worst stall is not listed if it lasts for some steps, and briefer ones fill its block.

Trigger: budgets that cost the steps their lists, or make whole blocks into windows. CONTROL=1 has room for full detail.
"""
import numpy as np
from lib.answers import CONTROL, even_work, stragglers, trace_of, verdict

STEPS, RANKS, missed = 1000, 128, []
for length in (3, 8, 20, 45):
    rng = np.random.default_rng(length)
    work = even_work(rng, STEPS, RANKS, [48, 96, 10, 2], 0.03)
    work[rng.integers(STEPS, size=600), rng.integers(1, RANKS, size=600), rng.integers(4, size=600)] *= 3
    work[330:330 + length, 0, 1] *= 1 + max(9 / length, 1)
    for budget in ["1GB"] if CONTROL else ["6300", "12kB", "40kB"]:
        worst = [(of["ranks"], of["first_step"], of["steps"]) for of in stragglers(trace_of(work, "--budget", budget))]
        if worst[:1] != [([0], 330, length)]:
            missed.append(f"{length} steps in {budget}: {worst[:1]}")
verdict(missed, "rank 0 from step 330 as the worst", missed or "that")
