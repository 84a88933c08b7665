#!/usr/bin/python3
"""An exported CSV whose empty `finished` cells have become NA, 0 or False replays as all zeros, without a word.

Trigger: an export of a run with an early finisher passes through a tool that fills empty cells: R's write.csv
writes NA, pandas' fillna(0) writes 0.0. `replay` exits 0, and every time of every rank is zero. Such cells under
`gap` do no harm.
CONTROL=1 leaves the cells empty.
"""
import numpy as np

from lib.values import CONTROL, folder, laggard, lines, must, record, verdict

folder()
record(np.full((100, 4, 1), 8e6), ["solve"], "t.lag", ends=[100, 100, 100, 50])
rows = must("export", "t.lag").stdout.splitlines()
assert rows[0].endswith(",finished")
came = {}
for filler in [""] if CONTROL else ["NA", "0", "False"]:
    with open(f"t{filler}.csv", "w") as file:
        file.writelines(row + (filler if row.endswith(",") else "") + "\n" for row in rows)
    done = laggard("replay", f"t{filler}.csv", "--out", f"back{filler}.lag")
    if done.returncode == 0:
        came[filler] = sum(row["ns"] for row in lines(must("export", f"back{filler}.lag", "--format", "jsonl")))
    else:
        assert "line" in done.stderr, done.stderr
verdict(all(abs(ns / 2.8e9 - 1) < 0.02 for ns in came.values()), "2.8 s of work, or a refusal", f"{came} ns")
