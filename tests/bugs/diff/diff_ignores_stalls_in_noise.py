#!/usr/bin/python3
"""`diff` calls equal runs faster or slower if one step in twenty stalls at random.

Trigger: two draws of one program, in which a step has a 5% chance of a 300 ms stall.
Control: no stalls.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, trace_of, verdict

rng = np.random.default_rng(1)


def draw():
    work = even_work(rng, 200, 64, [50, 20])
    stalls = np.flatnonzero(rng.random(200) < (0 if CONTROL else 0.05))
    work[stalls, rng.integers(64, size=len(stalls)), 0] += 300
    return trace_of(work)


verdicts = [json.loads(laggard("diff", draw(), draw(), "--json").stdout)["verdict"] for _ in range(12)]
verdict(verdicts.count("same") < 10, "nearly all of 12 pairs are the same", f"{verdicts.count('same')} are")
