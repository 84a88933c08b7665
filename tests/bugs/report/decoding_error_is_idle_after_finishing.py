#!/usr/bin/python3
"""Without a clock, the error of decoding lengthens the run and is told as "idle after finishing".

64 ranks meet in a barrier in each step, so all have the same sum, and none ends early. The first step has a long
set-up. `report` makes the run 1 to 2.5% longer than it was, calls that "idle after finishing", and adds it to the
cost "with the time after processes had finished". With 40 steady regions and no set-up it was 1.5%.

Promise: A2, docs/reading.md: without a clock the wall time is "the processes' own sums"; `finished` is time "after
a process's own end".
Trigger: more than ten ranks, so that values are not exact. CONTROL=1 has ten.
Cause: Without a clock the run lasts as long as its longest decoded rank, less a fixed 0.5%. One long step has an
error of up to 2%, which nothing averages out.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_of, verdict, wall_ms

work = even_work(np.random.default_rng(1), 256, 10 if CONTROL else 64, [20, 50000], 0.1)
work[1:, :, 1] = 0
headline = report(trace_of(work))["headline"]
verdict("finish" in headline, f"{wall_ms(work) / 1000:.1f} s, and no word of ranks that finished", headline)
