#!/usr/bin/python3
"""Rows of calls that all repeat one count are taken for blocks, and the count is added up.

Trigger: all ranks have equally many cells, and rank 1 makes more calls. CONTROL=1 says that they are calls.
"""
import json

from lib.answers import CONTROL, FOLDER, laggard, verdict

cells = [1000 for rank in range(4)]
with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("step,rank,solve_ms,cells\n")
    out.writelines(f"{step},{rank},5.{(step + rank + call) % 7},{cells[rank]}\n"
                   for step in range(20) for rank in range(4) for call in range(3 if rank == 1 else 2))
done = laggard("replay", f"{FOLDER}/t.csv", "--count-columns", "cells", "--out", f"{FOLDER}/t.lag",
               *(["--repeated-counts", "once"] if CONTROL else []), check=CONTROL)
if done.returncode:
    verdict("'cells'" not in done.stderr, "a refusal that names the column", done.stderr)
came = json.loads(laggard("slowest", f"{FOLDER}/t.lag", "--counts", "--json").stdout.splitlines()[0])["sum"]
verdict(came != sum(cells), f"{sum(cells)} cells in a step, or a refusal", came)
