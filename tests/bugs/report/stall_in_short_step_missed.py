#!/usr/bin/python3
"""A threefold stall of 200 ms is not listed if the steps around it are longer for every rank.

Trigger: steps of unequal length, as with sub-cycling: every second step takes three times as long on all ranks. In
a short one, one rank takes 300 ms and all others 100. "No stragglers", even with --thorough. Where long steps take
twice as long the stall is listed, but with "Usually 199 ms" and half of its excess.
Control: all steps are equally long.
"""
import numpy as np
from lib.answers import CONTROL, even_work, stragglers, trace_of, verdict

rng = np.random.default_rng(1)
work = even_work(rng, 256, 256, [300, 100, 100])
if not CONTROL:
    work[1::2] *= 3
planted = list(zip(range(16, 250, 24), rng.choice(256, 10, replace=False).tolist()))
for step, rank in planted:
    work[step, rank, 1] *= 3
episodes = stragglers(trace_of(work), "--thorough")
found = sum(any(e["first_step"] == step and rank in e["ranks"] for e in episodes) for step, rank in planted)
verdict(found < 9, "10 stalls are listed", f"{found} are")
