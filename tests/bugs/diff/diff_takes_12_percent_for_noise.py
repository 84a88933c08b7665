#!/usr/bin/python3
"""`diff` lets a run pass that is 12% slower, where long and short steps alternate.

Trigger: a time step has two collectives, and now and then a third, as --mpi-step cuts an adaptive code.
CONTROL=1 never has a third.
"""
import json

import numpy as np
from lib.answers import CONTROL, laggard, noisy, trace_of, verdict


def run(seed, factor):
    rng, lengths = np.random.default_rng(seed), []
    for _ in range(300):
        lengths += [20 * factor] + [0.05] * (2 if rng.random() < 0.08 and not CONTROL else 1)
    return trace_of(noisy(rng, (len(lengths), 4, 1), np.array(lengths)[:, None, None], 0.003))


answer = json.loads(laggard("diff", run(1, 1), run(2, 1.12), "--json").stdout)
allowed = answer["noise_ns"] / answer["a"]["total_ns"]
verdict(answer["verdict"] != "slower" or allowed > 0.03, "slower, allowing under 3%",
        f"{answer['verdict']}, allowing {allowed:.1%}")
