#!/usr/bin/python3
"""`report` dies of SIGSEGV on some runs whose two halves have regions of their own beside a shared one.

Trigger: a coupled run that counts as one group, since both halves spend most time in a shared region. Each half has
three or four regions of its own, and the ranks' loads differ by up to twofold. 3 of 480 random runs of this shape
crashed, and these are those three. In the control all ranks run all regions.
"""
import numpy as np
from lib.values import CONTROL, folder, laggard, replay, verdict

folder()
statuses = []
for seed in (50, 62, 2103):
    random = np.random.default_rng(seed)
    ranks = int(random.choice([16, 32, 64]))
    first, second = random.integers(1, 5, 2)
    own = first + second
    noise, shared, shared_noise, least = (
        float(random.choice(of)) for of in ([0.02, 0.1, 0.3], [0.5, 1, 1.5, 2], [0.02, 0.1, 0.5], [0.5, 0.7, 0.9])
    )
    waits = int(random.integers(2))
    ns = np.zeros((64, ranks, own + 1 + waits))
    ns[:, :, :own] = random.uniform(least, 1, (ranks, own)) * random.lognormal(0, noise, (64, ranks, own))
    if not CONTROL:
        ns[:, :ranks // 2, :first] = ns[:, ranks // 2:, first:own] = 0
    ns[:, :, own] = shared * random.uniform(least, 1, ranks) * random.lognormal(0, shared_noise, (64, ranks))
    if waits:
        ns[:, :, -1] = ns.sum(axis=2).max(axis=1, keepdims=True) - ns.sum(axis=2)
    replay((ns * 1e8).astype(np.int64), f"{seed}.lag", *(["--wait-regions", own + 1] if waits else []))
    statuses.append(laggard("report", f"{seed}.lag").returncode)
verdict(not any(statuses), "three reports", f"the statuses {statuses}")
