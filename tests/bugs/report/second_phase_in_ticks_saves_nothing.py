#!/usr/bin/python3
"""In ticks, fixing a rank that costs a fifth of the run "would save at most" 1%, if another is slow in another phase.

Promise: a saving is a range where the trace cannot fix it, as with ticks (docs/reading.md).
Trigger: plain use: no steps are marked; rank 0 is slow before one barrier and rank 1 before the next. CONTROL=1 marks
steps. Each costs 20 ms of every 100 ms, whether or not the other is fixed.
Cause: the replay takes a tick for one phase, so the one rank's excess hides behind the other's.
"""
from lib.programs import give_up, verdict
from lib.sleepers import findings, traces

STEPS = 200
outs = traces('WORK("advect", rank == 0 ? 0.06 : 0.04) BARRIER WORK("diffuse", rank == 1 ? 0.04 : 0.02) BARRIER',
              ranks=16, steps=STEPS, runs=6)
most = [of["most_ns"] / 1e9 for out in outs for of in findings(out)
        if of["ranks"] in ([0], [1]) and of["kind"] == "overloaded" and of["steps"] > STEPS / 2]
if not most:
    give_up("neither rank is named")
verdict(min(most) > 0.01 * STEPS, f"ranges that reach about {0.02 * STEPS} s", f"one that ends at {min(most):.2f} s")
