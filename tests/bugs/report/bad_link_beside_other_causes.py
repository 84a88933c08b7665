#!/usr/bin/python3
"""A host's bad link is named only if nothing else is slow. Over budget, it takes in those who wait for another cause.

Trigger: a grid of 32 by 32 ranks with a halo and a barrier, a host whose halo takes 35 ms more, a heavy patch and
stalls, at full detail and in a third of the bytes. CONTROL=1 has the link alone.
"""
import os

import numpy as np
from lib.answers import CONTROL, even_work, hosts_of, replay, report, verdict

SIDE, STEPS = 32, 320
rng = np.random.default_rng(1)
row, column = np.divmod(np.arange(SIDE * SIDE), SIDE)
work = even_work(rng, STEPS, SIDE * SIDE, [50, 45], 0.02)
if not CONTROL:
    work[:, (row >= 2) & (row < 6) & (column >= 3) & (column < 9), 0] *= 1.45
    work[:, :, 1] += 60 * (rng.random(work.shape[:2]) < 0.3 / SIDE**2)
ready = work[:, :, 0].reshape(STEPS, SIDE, SIDE)
last = np.max([ready] + [np.roll(ready, by, axis) for by in (1, -1) for axis in (1, 2)], 0)
halo = (last - ready).reshape(STEPS, -1) + 2
halo[:, 520:528] += 35
arrivals = work.sum(2) + halo
ms = np.stack([work[:, :, 0], halo, work[:, :, 1], arrivals.max(1, keepdims=True) + 1 - arrivals], 2)


def trace(*flags):
    return replay(ms, ["dynamics", "halo", "physics", "barrier"], *hosts_of(SIDE * SIDE, 8), *flags,
                  waits=["halo", "barrier"])


full = trace()
came = [[of["ranks"] for of in report(each)["findings"] if of["kind"] == "slow_communication"]
        for each in (full, trace("--budget", os.path.getsize(full) // 3))]
verdict(came != [[list(range(520, 528))]] * 2, "ranks 520-527 in both", came)
