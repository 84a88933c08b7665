#!/usr/bin/python3
"""Fixed weights are promised four times what any partition can save, if rank 0 writes output now and then.

What happens: the ranks' cells differ by up to 16%, and every 20 steps rank 0 alone writes for 1.5 s. The findings are
right: "Periodic work" is worth 50%, and evening out the solve 6%. But the next sentence is "Fixed weights in the
partitioner would save 10 s (33%)". Even with no cell left on rank 0 and all others equal, the run is only 2.4 s (8%)
shorter.

Promise: docs/reading.md, "Fixed weights remove what never moves". The known issue on a cost that does not move with its
cells is about one that the trace cannot tell. Here the report itself has named it as periodic work that no other rank
has.

Trigger: a finding of periodic work beside lasting differences. CONTROL=1 has no output.

Cause: weights moved the same share of every step's time from a heavy rank, and so of its output too.
"""
import re

import numpy as np

from lib.answers import CONTROL, report, verdict, wall_ms
from lib.counted import counted_trace


def work_of(cells):
    work = np.zeros((200, 64, 2))
    work[:, :, 0] = cells * 3e-3
    work[10::20, 0, 1] = 0 if CONTROL else 1500
    return work


cells = np.random.default_rng(1).integers(18_000, 25_000, 64)
best = min(wall_ms(work_of(np.r_[own, np.full(63, (cells.sum() - own) / 63)])) for own in np.linspace(0, cells.mean(),
                                                                                                      50))
possible = (wall_ms(work_of(cells)) - best) / 1e3
remedies = report(counted_trace(work_of(cells), ["solve", "output"], {}))["remedies"]
print(remedies["text"])
said = re.search(r"Fixed weights[^.]*? ([\d.]+) (s|ms)\b", remedies["text"] or "")
least = float(said[1]) / (1e3 if said[2] == "ms" else 1) if said else remedies["weights_ns"] / 1e9
verdict(least > 1.3 * possible,
        f"a saving by weights that starts at no more than the best partition's {possible:.2f} s", f"{least:.2f} s")
