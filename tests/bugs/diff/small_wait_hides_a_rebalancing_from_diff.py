#!/usr/bin/python3
"""One small wait in a replayed file makes `diff` miss a rebalancing that `report` puts at a third of the run.

Four ranks solve for 120, 60, 70 and 70 s in A, and for about 80 s each in B. Both files also have 1 s in
`MPI_Bcast`. `report` says that A took 121 s and B 82 s. `diff` says "B shows no clear change: 81.7 s against 81.7
s", and calls that exact.

Promise: A6, docs/diff.md: it "says whether B took less time than A", and without a clock its total is "as in the
report".
Trigger: a wait that does not make up for the uneven work. CONTROL=1 has no such column.
Cause: `diff` takes the mean process's sums as soon as any wait is recorded, even if that is far less than the
busiest process's work.
"""
import json

from lib.answers import CONTROL, FOLDER, laggard, verdict

for name, seconds in (("a", [120, 60, 70, 70]), ("b", [80, 80, 81, 79])):
    with open(f"{FOLDER}/{name}.csv", "w") as out:
        out.write("rank,solve_s,MPI_Bcast_s\n")
        out.writelines(f"{rank},{of}.5,1.{rank}\n" for rank, of in enumerate(seconds))
    laggard("replay", f"{FOLDER}/{name}.csv", "--out", f"{FOLDER}/{name}.lag",
            "--timer-columns", "solve_s,MPI_Bcast_s",
            *(["--ignore-columns", "MPI_Bcast_s"] if CONTROL else []))
answer = json.loads(laggard("diff", f"{FOLDER}/a.lag", f"{FOLDER}/b.lag", "--json").stdout)
verdict(answer["verdict"] not in ("faster", "unknown"), "faster, 82 s against 121 s",
        f"{answer['verdict']}, with {answer['a']['total_ns'] / 1e9:.1f} s for A, exact: {answer['exact']}")
