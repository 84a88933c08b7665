#!/usr/bin/python3
"""Once most ranks have finished, the rest of the run counts in no exported speed.

Five of eight ranks finish after 70 steps of 200. From then on rank 1 takes twice as long for the same cells. Its
exported speed is 1.0, where its steps give 0.61.

Promise: C7, docs/counts.md: `speeds` are each rank's speed in the selected steps, and a rank "goes by the steps in
which it ran".
Trigger: most ranks end early. With CONTROL=1 three do.
Cause: `common_planes` drops all planes after most ranks have left, up to three quarters of the run, for the speeds
as well as the fit. It was meant for a final output.
"""
import json

import numpy as np

from lib.answers import CONTROL, FOLDER, even_work, laggard, trace_with_ends, verdict

work = even_work(np.random.default_rng(1), 200, 8, [20])
work[70:, 1] *= 2
ends = [200 if rank < (5 if CONTROL else 3) else 70 for rank in range(8)]
np.save(f"{FOLDER}/cells.npy", 1000 * (np.arange(200)[:, None] < ends))
table = trace_with_ends(work, ends).replace(".lag", ".csv")
laggard("replay", table, "--counts", f"cells={FOLDER}/cells.npy", "--out", f"{FOLDER}/t.lag")
speed = json.loads(laggard("export", f"{FOLDER}/t.lag", "--format", "costs").stdout)["groups"][0]["speeds"][1]
verdict(speed > 0.7, "a speed of 0.61", speed)
