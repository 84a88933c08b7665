#!/usr/bin/python3
"""In a tight budget, one stall gives a sound rank a far too low speed in the exported costs.

All 64 ranks take 20 us for a cell. Rank 12 stalls once, which adds 2% to its time, and has the speed 0.98 at full
detail. In a budget that widens the windows its speed falls far below that, so a partitioner would take much of its
work away.

Promise: docs/counts.md: `speeds` are each rank's speed, and the target weights of METIS.
Trigger: windows of unequal widths, of which the stall gets one to itself. CONTROL=1 has the default budget.
Cause: `mean_line` in count_sample.cc gives all planes the same weight, whether they hold one step or 64. The fit
and the report's figures for each unit use it too.
"""
import json

import numpy as np

from lib.answers import CONTROL, FOLDER, laggard, noisy, trace_of, verdict

rng = np.random.default_rng(1)
cells = np.tile(rng.integers(800, 1300, 64), (512, 1))
work = noisy(rng, (512, 64, 1), 0.02 * cells[:, :, None], 0.03)
work[200, 12] *= 11
np.save(f"{FOLDER}/cells.npy", cells)
trace = trace_of(work, "--counts", f"cells={FOLDER}/cells.npy", *([] if CONTROL else ["--budget", "12kB"]))
speed = json.loads(laggard("export", trace, "--format", "costs").stdout)["groups"][0]["speeds"][12]
verdict(speed < 0.93, "a speed of about 0.98", speed)
