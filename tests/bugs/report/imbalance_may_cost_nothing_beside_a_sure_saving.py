#!/usr/bin/python3
"""The headline says that the imbalance may have cost 0 ns, above a finding that saves at least 12% by mending it.

Trigger: rank 5 is 60% heavier in one region, and the barrier's transfer takes 0 to 30 ms, alike for all ranks.
CONTROL=1 makes the transfer a steady 15 ms.
"""
import re

import numpy as np

from lib.answers import CONTROL, even_work, replay, report, verdict, with_barrier

rng = np.random.default_rng(2)
work = even_work(rng, 400, 64, [60, 30, 10])
work[:, 5, 0] *= 1.6
ms = with_barrier(work)
ms[:, :, -1] += 15 if CONTROL else 30 * rng.random((400, 1))
found = report(replay(ms, ["r0", "r1", "r2", "barrier"]))
heavy = found["findings"][0]
verdict(
    bool(re.search("cost (0 ns|at most|up to)", found["headline"])) and heavy["least_ns"] > 0.05 * found["wall_ns"],
    "a least cost that agrees with the finding's least saving",
    f"'{found['headline']}' and '{heavy['text']}'",
)
