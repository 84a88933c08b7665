#!/usr/bin/python3
"""Columns such as `total_compute_s` are left out as totals, though their values say that they are none.

A summary has `rank,total_compute_s,total_comm_s,io_s,total_s`, with about 100, 20 and 1 s, and their sum. `replay`
notes that it leaves out the first two "as a total", exits with 0, and `report` speaks of a run of 1 s. In a file
with a row for each region, the same names are refused.

Promise: P9, docs/csv-input.md: a total is left out, and "anything doubtful is refused by name".
Trigger: the word `total` in the names of two timers. CONTROL=1 has none.
Cause: `without_totals` in csv_timers.cc goes by a name's first word alone. region_named_total_energy_is_dropped was
mended only for rows.
"""
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

prefix = "" if CONTROL else "total_"
with open(f"{FOLDER}/t.csv", "w") as out:
    out.write(f"rank,{prefix}compute_s,{prefix}comm_s,io_s,total_s\n"
              "0,91.5,28.4,1.1,121.0\n1,110.2,9.9,0.9,121.0\n2,84.3,35.7,1.0,121.0\n3,97.9,22.3,0.8,121.0\n")
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=CONTROL)
if done.returncode:
    verdict("total_com" not in done.stderr, "a refusal that names a column", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(seconds < 100, "a run of 121 s, or a refusal", f"{seconds:.1f} s")
