#!/usr/bin/python3
"""A balanced pipeline's last stage is worth all the time of its extra region, though it has fewer layers instead.

Trigger: four stages, whose bubble varies from step to step and is about as long as that region. Without the region
the run is 2.4% shorter. CONTROL=1 has no bubble.
"""
import numpy as np
from lib.answers import CONTROL, even_work, replay, report, verdict, with_barrier

rng = np.random.default_rng(1)
last = np.arange(32) >= 24
work = even_work(rng, 200, 32, [400, 80])
work[:, last, 0] *= 0.83
work[:, ~last, 1] = 0
bubble = 1 if CONTROL else 100 * (1 + 0.05 * rng.standard_normal((200, 1, 1)))
answer = report(replay(with_barrier(work, bubble), ["layers", "head", "barrier"]))
true = 1e6 * (work.sum(2).max(1) - work[:, :, 0].max(1)).sum()
came = [[round(of[end] / true, 1) for end in ("least_ns", "lost_ns")]
        for of in answer["findings"] if of["region"] == "head"]
verdict(any(least > 1.1 or figure > 1.5 for least, figure in came), "no saving far over the true one, which is 1", came)
