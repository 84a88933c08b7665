#!/usr/bin/python3
"""One stop of a process erases the finding of another, and takes the blame for its cost.

The trace is of four MPI ranks and 600 steps. Rank 3 takes 60 ms a step and the others 50, which costs 6 s (10%).
Promise: `report` says who fell behind.
Trigger: rank 1 got SIGSTOP for 22 s in step 269. With CONTROL=1 only the later steps are read.
Cause: the values of the stopped step are only good to a share of the stop, and the search took that one step for the
run's noise. The account also booked the whole stop as the mean rank's waiting.
"""
from lib.answers import CONTROL, report, verdict
from lib.sheet import kept

findings = report(kept("stop_beside_an_overload"), *["--steps", "270-"] * CONTROL)["findings"]
verdict(not any(f["ranks"] == [3] for f in findings), "a finding of rank 3", f"{[f['text'] for f in findings]}")
