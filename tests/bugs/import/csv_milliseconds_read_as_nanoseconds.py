#!/usr/bin/python3
"""Whole milliseconds without a unit are read as nanoseconds, once one of them reaches 1,000."""
from lib.values import CONTROL, folder, laggard, lines, must, verdict

folder()
longest = 999 if CONTROL else 1200
open("t.csv", "w").write(f"step,rank,region,time\n0,0,solve,{longest}\n0,1,solve,850\n1,0,solve,870\n1,1,solve,860\n")
refused = laggard("replay", "t.csv", "--out", "t.lag").returncode != 0
ns = None if refused else lines(must("export", "t.lag", "--format", "jsonl"))[0]["ns"]
verdict(refused or ns == longest * 10**6, f"a refusal, or {longest} ms", "a refusal" if refused else f"{ns} ns")
