#!/usr/bin/python3
"""In ticks, imbalance that climbs evenly until each regrid is only "Uneven work", with no period or advice.

Promise: `grows_until_regrid` is imbalance that climbs, falls at once, and climbs again (reading.md).
Trigger: plain use. The kept trace is of 8 real ranks, of which one after another climbs from 40 to 96 ms in 15 steps.
Then all regrid for 0.3 s. Before 41fe1be9 it was named. CONTROL=1 replays the same times as steps.
Cause: jumps() (regrids.cc) is the one new test on that path. Unlike the fit, it counts the ticks of the regrid itself,
which have no imbalance, and fill a quarter of the period here.
"""
import numpy as np

from lib.answers import CONTROL, even_work, kept, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 180, 8, [40, 0])
for step in range(180):
    work[step, -(step // 15) % 8, 0] += step % 15 * 4
    work[step, :, 1] = 300 * (step % 15 == 14)
kinds = [of["kind"] for of in report(trace_of(work) if CONTROL else kept("growth_with_long_regrids"))["findings"]]
verdict("grows_until_regrid" not in kinds, "growth until a regrid", kinds)
