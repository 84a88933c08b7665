#!/usr/bin/python3
"""In ticks, `report` blames the network for a sweep that passes from rank to rank, or names nothing for its 70%.

Promise: every claim is measured first; `slow_communication` is a wait "for no slower rank's work" (docs/reading.md).
Trigger: plain use: a pipeline in a program that marks no steps. Its messages take microseconds. CONTROL=1 marks steps.
Cause (not traced to the end): take_turns() judges by the region's first run of ticks, and so fails in about half of
the runs. Then the wait that grows from rank to rank can pass for a slow set of ranks.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

outs = traces('WORK("advect", 0.02) if (rank > 0) RECEIVE WORK("sweep", 0.00625) SEND(rank + 1) BARRIER', ranks=16,
              steps=150, runs=6)
kinds = [[finding["kind"] for finding in findings(out)] for out in outs]
verdict(all("turns" in of and "slow_communication" not in of for of in kinds), "turns in each run", kinds)
