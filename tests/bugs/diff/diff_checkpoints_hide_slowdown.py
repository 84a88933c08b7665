#!/usr/bin/python3
"""`diff` says "no clear change" of a run whose every step is 15% slower, if checkpoints go by the clock.

Trigger: 600 steps of 100 ms with 1% noise, and a checkpoint of 1.5 s after every 14 s of work. B works 15% slower,
so its checkpoints fall on other steps. Both have four, of the same length.
CONTROL=1: B's checkpoints are in A's steps.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, show, trace_of, verdict

rng = np.random.default_rng(1)


def run(factor, every):
    work = even_work(rng, 600, 16, [60 * factor, 40 * factor, 0.001])
    work[every - 1:: every, :, 2] += 1500
    return trace_of(work)


a, b = run(1, 140), run(1.15, 140 if CONTROL else 122)
show("diff", a, b)
came = json.loads(laggard("diff", a, b, "--json").stdout)["verdict"]
verdict(came != "slower", "slower", came)
