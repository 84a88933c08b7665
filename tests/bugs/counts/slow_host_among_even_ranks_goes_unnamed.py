#!/usr/bin/python3
"""A slow host with less work is not found if the other ranks have equally many cells.

One host of eight takes twice as long for a cell, and a balancer has given it half as many. If the other ranks'
cells differ by 3%, `report` has "Slow host with less work" in 8 runs of 8. If they differ by 0.5% or less, as after
any good partition, it has no finding in 16 of 16. The exported costs do have that speed.

Promise: C6, docs/counts.md: "a host that takes at least 15% longer for each unit, and that a balancer has given
less".
Trigger: even cells. With CONTROL=1 they differ by 3%.
Cause: With even cells on all other ranks, only that host could show whether time depends on the cells, and it takes
as long with half as many.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, hosts_of, noisy, report, trace_of, verdict

rng = np.random.default_rng(1)
speeds = np.where(np.arange(64) // 8 == 3, 0.5, 1)
spread = 300 if CONTROL else 20
cells = np.tile(rng.integers(10000 - spread, 10000 + spread, 64) * speeds, (256, 1)).astype(int)
np.save(f"{FOLDER}/cells.npy", cells)
work = noisy(rng, (256, 64, 1), 0.002 * (cells / speeds)[:, :, None], 0.02)
found = report(trace_of(work, "--counts", f"cells={FOLDER}/cells.npy", *hosts_of(64, 8)))["findings"]
verdict(not any(of["host"] == "n3" for of in found), "a finding about the host n3", [of["text"] for of in found])
