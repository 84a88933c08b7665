#!/usr/bin/python3
"""A group that finishes early in a run gets the cost 0 for its cells.

The ice runs for 60 steps at 15 us a cell, and the ocean goes on to step 600. The exported costs give the ice a
`unit_ns`, `fixed_ns` and `unsure_ns` of 0, and none of its ranks is measured.

Promise: C7, docs/counts.md: "A rank that ended early goes by the steps in which it ran".
Trigger: the ice ends within the first eighth of the run. With CONTROL=1 it ends after 300 steps.
Cause: `common_planes` returns all planes if most peers leave in the first quarter, even if none stays. `fit_costs`
then has no era that any rank fills.
"""
import json

import numpy as np

from lib.answers import CONTROL, FOLDER, laggard, noisy, trace_with_ends, verdict

rng = np.random.default_rng(1)
cells, is_ice = rng.integers(800, 1300, 16), np.arange(16) >= 8
ends = np.where(is_ice, 300 if CONTROL else 60, 600)
work = noisy(rng, (600, 16, 2), np.stack([0.02 * cells * ~is_ice, 0.015 * cells * is_ice], axis=1))
np.save(f"{FOLDER}/cells.npy", cells * (np.arange(600)[:, None] < ends))
table = trace_with_ends(work, ends).replace(".lag", ".csv")
laggard("replay", table, "--counts", f"cells={FOLDER}/cells.npy", "--out", f"{FOLDER}/t.lag")
groups = json.loads(laggard("export", f"{FOLDER}/t.lag", "--format", "costs").stdout)["groups"]
[ns] = [of["unit_ns"]["cells"] for of in groups if 8 in of["ranks"]]
verdict(abs((ns or 0) - 15000) > 1500, "15,000 ns a cell", ns)
