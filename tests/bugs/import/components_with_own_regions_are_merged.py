#!/usr/bin/python3
"""Components that number their ranks from 0 are merged without a word, if their regions differ.

The ocean and the ice each have ranks 0 to 3, which run side by side for 10 ms a step. The file has a `component`
column. `replay` makes four ranks of 20 ms, with status 0 and no note. The run of 0.5 s is told as 1 s.

Promise: CHANGELOG, 1.4.1: `replay` refuses "the merged ranks of several components".
Trigger: each component has its own timer. With CONTROL=1 they share a name.
Cause: `check_are_calls` looks at that column only where two rows have the same region.
"""
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("step,component,rank,region,time_ms\n")
    out.writelines(f"{step},{name},{rank},{'solve' if CONTROL else region},10.0{(step + rank) % 7}\n"
                   for step in range(50) for rank in range(4) for name, region in (("ocean", "flow"), ("ice", "drift")))
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=False)
if done.returncode:
    verdict("'component'" not in done.stderr, "a refusal that names the column", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(seconds > 0.6, "a run of 0.5 s, or a refusal", f"{seconds:.1f} s")
