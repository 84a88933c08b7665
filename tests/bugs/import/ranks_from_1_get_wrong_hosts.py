#!/usr/bin/python3
"""With a CSV file whose ranks count from 1, `--host-file` shifts them by one slot, or refuses a right file.

Trigger: ranks 1-8, as Fortran, R or Julia write them, on hosts of 4 slots. With a spare host in the file, ranks 4
and 8 are put on the wrong hosts, with status 0. With just the two hosts: "it has places for 8 ranks, but the run
has 9".
CONTROL=1: the ranks are 0-7.
"""
from lib.values import CONTROL, folder, laggard, must, verdict

folder()
rows = [f"{step},{rank + (not CONTROL)},solve,1.5\n" for step in range(4) for rank in range(8)]
open("t.csv", "w").write("step,rank,region,time_ms\n" + "".join(rows))
expected, came = ["n1"] * 4 + ["n2"] * 4, []
for hosts in 2, 3:
    open("hosts", "w").write("".join(f"n{i + 1} slots=4\n" for i in range(hosts)))
    done = laggard("replay", "t.csv", "--host-file", "hosts", "--out", f"{hosts}.lag")
    if done.returncode != 0:
        came.append(done.stderr.splitlines()[-1])
        continue
    text = must("export", f"{hosts}.lag", "--format", "csv", "--steps", "0").stdout
    came.append([line.split(",")[3] for line in text.splitlines()[1:]])
verdict(came == [expected] * 2, f"twice {expected}", came)
