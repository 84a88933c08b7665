#!/usr/bin/python3
"""Of a host that finishes early, `report` cannot tell more work from a slower machine, though the counts do.

Ranks 12-15 have twice the cells and take twice the time, until they finish after 100 steps of 300. Their finding
has no `nature` and no word of the cells. A rank that took twice as long for the same cells gets "Overloaded ...
move some of that work".

Promise: C5, docs/counts.md: `nature` is null only if the counts explain 30 to 70% of the excess, or have no
bearing.
Trigger: those ranks finish early. With CONTROL=1 they do not.
Cause: The peers of a finding were the ranks that no finding names, and "Running on alone" named all the others.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, laggard, noisy, report, trace_with_ends, verdict

cells = np.where(np.arange(16) < 12, 1000, 2000)
ends = [300 if rank < 12 or CONTROL else 100 for rank in range(16)]
work = noisy(np.random.default_rng(1), (300, 16, 1), 0.02 * cells[:, None])
np.save(f"{FOLDER}/cells.npy", cells * (np.arange(300)[:, None] < ends))
table = trace_with_ends(work, ends).replace(".lag", ".csv")
laggard("replay", table, "--counts", f"cells={FOLDER}/cells.npy", "--out", f"{FOLDER}/t.lag")
found = [of for of in report(f"{FOLDER}/t.lag")["findings"] if 12 in of["ranks"]]
verdict(not any(of["nature"] == "more_work" for of in found), "twice the cells", [of["text"] for of in found])
