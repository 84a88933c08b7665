#!/usr/bin/python3
"""In ticks, a rank that is 20% overloaded in every step of a second is told as stalls, at half their cost.

Eight ranks take 15 steps of 1 s that they do not mark, and rank 2 takes 1.2 s in each. `report` says "Stalls: rank
2 lost at least 78.1 ms at a time in solve, in 14 ticks from 0:10.648 to 0:18.008. Fixing it would save 1.18 s
(6.5%) to 1.45 s (8.1%). Next, look for input and output, garbage collection or a daemon". The load is there from
the start, and costs 3 s.

Promise: A3, A8, docs/reading.md: in ticks the range "reaches from ranks that seldom meet to ranks that meet in
every tick".
Trigger: the clock cuts the run. CONTROL=1 marks the steps.
Cause: All ranks fill the ticks alike until a step's end, so the lag shows as a few scattered ticks. Those that the
search for stalls took were priced by what stood above their own low band.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

outs = traces('IN("solve", LAGGARD_WORK, usleep(rank == 2 ? 1200000 : 1000000)) BARRIER', ranks=8, steps=15, runs=3)
most = [round(sum(found["most_ns"] for found in findings(out)) / 1e9, 2) for out in outs]
verdict(min(most) > 2.2, "savings of up to about 3 s in each run", most)
