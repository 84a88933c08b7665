#!/usr/bin/python3
"""Joined CSV files whose headers begin with '#' are all read by the first header, without a word.

Trigger: `cat a.csv b.csv` of files from numpy.savetxt, which writes its header as "# step,rank,...", where the
second has another unit or order of columns. Its times are then 1,000 times too long, or its steps and ranks are
swapped, and `replay` says nothing. With plain headers, which is the control, the second header is refused by its
line.
"""
from lib.values import CONTROL, folder, laggard, lines, must, verdict

folder()
mark = "" if CONTROL else "# "
open("t.csv", "w").write(
    f"{mark}step,rank,region,time_s\n0,0,solve,0.5\n0,1,solve,0.5\n"
    f"{mark}step,rank,region,time_ms\n1,0,solve,500\n1,1,solve,500\n"
)
done = laggard("replay", "t.csv", "--out", "t.lag")
ns = None if done.returncode else [row["ns"] for row in lines(must("export", "t.lag", "--format", "jsonl"))]
verdict(ns in (None, [500_000_000] * 4), "a refusal, or 0.5 s four times", ns or "a refusal")
