#!/usr/bin/python3
"""In ticks, two stalls of one rank that cost a tenth of the run are in no finding, or are "uneven steps" of all.

Promise: only a cause that would save under 2 or 3% is not named (docs/reading.md).
Trigger: plain use: 64 ranks that mark no steps, and rank 9 takes 3 s twice. `stragglers` lists both. CONTROL=1 marks
steps.
Cause: not traced.
"""
from lib.programs import verdict
from lib.sleepers import findings, traces

outs = traces('WORK("advect", rank == 9 && (step == 100 || step == 450) ? 3 : 0.08) BARRIER', 64, 600, runs=3)
saved = [round(sum(of["most_ns"] for of in findings(out) if of["ranks"] == [9]) / 1e9, 1) for out in outs]
verdict(min(saved) > 4, "findings on rank 9 that reach about 5.8 s in each run", saved)
