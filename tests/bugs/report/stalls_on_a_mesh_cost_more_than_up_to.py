#!/usr/bin/python3
"""On an unstructured mesh, the report says that stalls cost "up to" a fraction of what they do.

Promise: a saving's range holds the truth (docs/reading.md).
Trigger: irregular neighbours that the trace has not recorded. With CONTROL=1 the program states them.
Cause: the search knows only grids and teams, and takes the waits that it cannot explain for communication.
"""
import os

import numpy as np
from lib.answers import CONTROL, FOLDER, replay, report, verdict

STEPS, RANKS, WORK_MS = 400, 64, 40
rng = np.random.default_rng(1)
near = np.triu(rng.random((RANKS, RANKS)) < 0.1, 1)
near = near | near.T | np.eye(RANKS, dtype=bool)
ms = np.zeros((STEPS, RANKS, 2))
ms[:, :, 0] = WORK_MS + 60 * (rng.random((STEPS, RANKS)) < 0.01)
clocks = np.zeros(RANKS)
for step in ms:
    arrivals = clocks + step[:, 0]
    clocks = np.where(near, arrivals, 0).max(1)
    step[:, 1] = clocks - arrivals
lists = os.path.join(FOLDER, "near.npy")
np.save(lists, np.where(near, np.arange(RANKS), -1))

trace = replay(ms, ["solve", "halo"], *(["--neighbours", f"halo={lists}"] if CONTROL else []), waits=["halo"])
truth_ns = (clocks.max() - STEPS * WORK_MS) * 1e6
stalls = [finding for finding in report(trace)["findings"] if finding["kind"] == "stalls"]
verdict(not stalls or stalls[0]["most_ns"] < 0.9 * truth_ns, f"stalls that may cost {truth_ns / 1e9:.3g} s",
        [finding["text"] for finding in stalls])
