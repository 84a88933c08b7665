#!/usr/bin/python3
"""Four ranks that run a region one after another lose 60% of the run, and "No process or host stands out".

Promise: `turns` is a finding, and only causes under 2 or 3% are not named (docs/reading.md).
Trigger: plain use: a sweep in every step, on fewer than 8 ranks. CONTROL=1 has 8.
Cause: take_turns() skips a region that runs in every step if `ranks < 2 * kMostCauses`, and nothing else names it.
"""
from lib.programs import CONTROL, verdict
from lib.sleepers import findings, traces

[out] = traces('WORK("advect", 0.12) if (rank > 0) RECEIVE WORK("sweep", 0.6 / RANKS) SEND(rank + 1) BARRIER',
               ranks=8 if CONTROL else 4, steps=24, marks=True)
named = [finding["region"] for finding in findings(out)]
verdict("sweep" in named, "a finding in sweep", named)
