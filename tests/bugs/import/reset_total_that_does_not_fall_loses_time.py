#!/usr/bin/python3
"""With `--times running`, a timer that is reset at each epoch loses its first step's time unless it falls there.

Promise: B5, P7.
Trigger: the loader's start, in each epoch's first step, takes a little longer each time. CONTROL=1 makes it shorter.
Cause: `Rises` in src/import/csv_totals.cc decides on a reset for each rank and region by itself.
"""
import csv

from lib.answers import CONTROL, FOLDER, laggard, verdict

truth_ms = 0
with open(f"{FOLDER}/t.csv", "w") as out:
    print("epoch,step,rank,data_ms,train_ms", file=out)
    for epoch in range(4):
        start_ms = 500 + (-20 if CONTROL else 20) * epoch
        truth_ms += 4 * (start_ms + 9)
        for step in range(10):
            for rank in range(4):
                print(epoch, step, rank, start_ms + step, 30 * (step + 1), sep=",", file=out)
laggard("replay", f"{FOLDER}/t.csv", "--times", "running", "--timer-columns", "data_ms,train_ms",
        "--out", f"{FOLDER}/t.lag")
rows = csv.DictReader(laggard("export", f"{FOLDER}/t.lag").stdout.splitlines())
ms = sum(int(row["ns"]) for row in rows if row["region"] == "data_ms") / 1e6
verdict(abs(ms - truth_ms) > 1, f"{truth_ms} ms of loading", f"{ms:.0f} ms")
