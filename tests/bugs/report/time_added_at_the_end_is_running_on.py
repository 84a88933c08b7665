#!/usr/bin/python3
"""A time that rank 0 adds after its last step is told as that rank running on alone.

Four ranks take 100 steps of 20 ms and finish together. Just before, rank 0 adds 1.5 s that it measured on its GPU.
`report` says "30% idle after finishing" and "rank 0 ran on for 1.50 s after the others had finished ... Fixing it
would save 916 ms (40%)". By the clock that step took no time.

Promise: A2, docs/reading.md: `finished` is exact with a clock.
Trigger: the added time. CONTROL=1 has none.
Cause: The added time makes the regions hold more than the clock, so the run is explained by its sums and then
scaled down as a whole. The last step thus gets a length that it never had.
"""
from lib.programs import CONTROL, verdict
from lib.sleepers import findings, traces

ADD = 'if (step == STEPS - 1 && rank == 0) laggard_add(laggard_region("gpu", LAGGARD_WORK), 1500000000);'
[trace] = traces('WORK("solve", 0.02) BARRIER laggard_step();' + ("" if CONTROL else ADD),
                 ranks=4, steps=100, marks=False)
kinds = [found["kind"] for found in findings(trace)]
verdict("runs_on" not in kinds, "no rank that ran on", kinds)
