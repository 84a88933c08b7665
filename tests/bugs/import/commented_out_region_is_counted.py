#!/usr/bin/python3
"""If every row of one region is commented out, `replay` counts them as a region `#io`, and says nothing.

Trigger: the region is the first column, and `sed 's/^io,/#&/'` leaves one region out.
CONTROL=1 leaves one of that region's rows as it is.
"""
from lib.values import CONTROL, folder, laggard, verdict

folder()
with open("t.csv", "w") as file:
    file.write("region,step,rank,time_ms\n")
    for step in range(4):
        for rank in range(2):
            mark = "" if CONTROL and step + rank == 0 else "#"
            file.write(f"solve,{step},{rank},1.5\n{mark}io,{step},{rank},9.5\n")
done = laggard("replay", "t.csv", "--out", "t.lag")
counted = done.returncode == 0 and "#io" in laggard("export", "t.lag").stdout
verdict(not counted or "#io" in done.stderr, "a refusal, or a word about it", done.stderr.strip())
