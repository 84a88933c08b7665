#!/usr/bin/python3
"""`stragglers` may not name a stall of 200 ms in one of the first steps after a set-up of 5 s.

Promise: B3 (a lag of 3x for 200 ms stays visible).
Trigger: that set-up, which turns the run to ticks for some seconds. CONTROL=1 has a set-up of 1 s.
Cause: the stall lies in ticks of 80 ms, and was found only if it filled two of them.
"""
from lib.programs import CONTROL, verdict
from lib.input_reader import answer, trace

trace(1 if CONTROL else 5, 300, "solve(rank == 1 && step == 50 ? 0.22 : 0.02)", "MPI_Pcontrol(2)")
stalls = [line for line in answer("stragglers") if 1 in line.get("ranks", []) and 0.1e9 < line["excess_ns"] < 0.4e9]
verdict(stalls, "rank 1's stall of 200 ms among the stragglers", f"{len(stalls)} such stalls")
