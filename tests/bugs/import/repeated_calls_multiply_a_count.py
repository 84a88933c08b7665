#!/usr/bin/python3
"""A count that each call's row repeats is multiplied by the number of calls.

What happens: each row is one call of a solver, with its rank's cells. All ranks have about 1,000, and rank 5 needs
15 calls against 10. `replay` adds the cells up, with a remark and status 0. The report then says that rank 5 "had 1.50
times the cells, at the same 997 ns each". Release 1.4.0 says 1.00 times.

Promise: docs/counts.md. A count tells more cells from more time for each.

Trigger: several rows for each step and rank, equally many for each region. CONTROL=1 has the cells in the first only.

Cause: `join_column` took such rows for blocks, even if each rank only repeats a number of its own.
"""
import json
import os
import random

from lib.answers import CONTROL, FOLDER, laggard, verdict

random.seed(1)
table, trace = os.path.join(FOLDER, "t.csv"), os.path.join(FOLDER, "t.lag")
with open(table, "w") as out:
    print("step,rank,region,ms,cells", file=out)
    for step in range(60):
        for rank in range(8):
            for call in range(15 if rank == 5 else 10):
                cells = "" if CONTROL and call else 1000 + rank
                print(f"{step},{rank},solve,{random.uniform(0.99, 1.01):.3f},{cells}", file=out)
expected = "8028 cells in a step, or a refusal"
done = laggard("replay", table, "--count-columns", "cells", "--out", trace, check=False)
if done.returncode and "'cells'" in done.stderr:
    verdict(CONTROL, expected, done.stderr)
cells = json.loads(laggard("slowest", trace, "--counts", "--json").stdout.splitlines()[0])["sum"]
verdict(cells != 8028, expected, cells)
