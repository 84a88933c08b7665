#!/usr/bin/python3
"""The largest region of a file is left out as a total, because its name begins with that word.

What happens: `total_energy` is a timer of its own, and rank 5 is overloaded in it. It does not follow the other
regions. `replay` leaves it out with a remark and status 0, so a run of 3.5 s took 1.1 s and has no finding.

Promise: docs/spec/csv.md. Only a total is left out. A region that is only named like one is refused by name.

Trigger: a region `total_...` that is larger than the others together. CONTROL=1 calls it `energy`.

Cause: `drop_named_totals` took any name whose first word is `total` as a total beyond doubt.
"""
import os
import random

from lib.answers import CONTROL, FOLDER, laggard, report, verdict

random.seed(1)
name = "energy" if CONTROL else "total_energy"
table, trace = os.path.join(FOLDER, "t.csv"), os.path.join(FOLDER, "t.lag")
with open(table, "w") as out:
    print("step,rank,region,ms", file=out)
    for step in range(60):
        for rank in range(8):
            for region, ms in ("forces", 10), ("io", 8), (name, 40 if rank == 5 else 25):
                print(f"{step},{rank},{region},{ms * random.uniform(0.99, 1.01):.3f}", file=out)
done = laggard("replay", table, "--out", trace, check=False)
if done.returncode and f"'{name}'" in done.stderr:
    laggard("replay", table, "--out", trace, "--no-totals")
seconds = report(trace)["wall_ns"] / 1e9
verdict(abs(seconds - 3.48) > 0.1, f"{name} kept or refused by name, and a run of 3.48 s", f"{seconds:.2f} s")
