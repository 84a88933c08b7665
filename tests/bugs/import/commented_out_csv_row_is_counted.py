#!/usr/bin/python3
"""A CSV row that is commented out with '#' is still counted, unless its first column is the step or the rank.

Trigger: the first column is pandas' row number, and the user comments out a bad row above its correction. The two
are added up, with the usual note on calls. CONTROL=1 deletes the row.
"""
from lib.values import CONTROL, folder, laggard, lines, must, verdict

folder()
rows = ["id,step,rank,region,time_ms", "1,0,0,advect,1.5", "# 2,0,1,advect,99", "3,0,1,advect,2.5"]
open("t.csv", "w").write("".join(row + "\n" for row in rows if not (CONTROL and row[0] == "#")))
done = laggard("replay", "t.csv", "--out", "t.lag")
print(done.stderr)
came = lines(must("slowest", "t.lag", "--json"))[0]["ns"] if done.returncode == 0 else "a refusal"
verdict(came in ([2500000, 1500000], "a refusal"), "2.5 and 1.5 ms, or a refusal", came)
