#!/usr/bin/python3
"""A column of times that is called `run` is dropped from a CSV file, and no note names it.

Of `rank,init,run,finalize`, with 100 s in `run` and 3 s in the others, `replay` makes a trace of 3 s with status 0.
The same befalls `component`, `program`, `trial` and the other names of a thread, and `node`, whose times become the
names of hosts.

Promise: docs/csv-input.md: a column that could be something other than a timer is refused by name, and `replay`
says whatever it assumed.
Trigger: the timer's name. CONTROL=1 calls it `solve`.
Cause: `find_csv_header` gives a column an optional role by its name alone, even if it holds fractions and tells no
two rows apart.
"""
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

name = "solve" if CONTROL else "run"
with open(f"{FOLDER}/t.csv", "w") as out:
    out.write(f"rank,init,{name},finalize\n0,1.02,91.5,2.11\n1,0.97,100.2,1.93\n2,1.11,84.3,2.02\n3,0.92,77.9,1.87\n")
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=False)
if done.returncode:
    verdict(f"'{name}'" not in done.stderr, "a refusal that names the column", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(seconds < 100, "a run of 103 s, or a refusal", f"{seconds:.1f} s")
