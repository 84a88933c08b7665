#!/usr/bin/python3
"""A routine that all ranks run at once is said to run one after another, since it takes a seventh of the transfer.

Trigger: 8 ranks whose regions and transfer all grow and shrink with the mesh. CONTROL=1 keeps the mesh as it is.
"""
import numpy as np
from lib.answers import CONTROL, even_work, replay, report, verdict, with_barrier

mesh = 1 + (0 if CONTROL else 0.3) * np.sin(np.arange(200) / 15)[:, None, None]
work = even_work(np.random.default_rng(3), 200, 8, [85, 45, 27, 20, 15, 7, 5, 4, 3, 2]) * mesh
names = [f"r{i}" for i in range(10)] + ["barrier"]
came = [of["text"] for of in report(replay(with_barrier(work, 33 * mesh), names))["findings"] if of["kind"] == "turns"]
verdict(bool(came), "no turns", came)
