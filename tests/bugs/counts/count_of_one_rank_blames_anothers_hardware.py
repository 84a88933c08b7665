#!/usr/bin/python3
"""A count that only rank 0 states makes another rank "Slower", and is given the cost of all work.

Rank 0 alone counts the solver's iterations, and takes as long as the others. Rank 1 takes 50% longer. Its finding
has the `nature` `slower` and blames the hardware, though neither it nor its peers have any count. The exported
costs give that count all of rank 0's time.

Promise: C5, docs/counts.md: `slower` "means slower for each unit that you count"; "A count on which no time depends
gets no cost".
Trigger: the count. CONTROL=1 has none.
Cause: `in_proportion` in cost_model.cc looks only at points that have units. Those are even, so it accepts them,
though seven ranks take the same time with none.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 200, 8, [20])
work[:, 1] *= 1.5
np.save(f"{FOLDER}/n.npy", np.tile([30] + [0] * 7, (200, 1)))
found = report(trace_of(work, *([] if CONTROL else ["--counts", f"iterations={FOLDER}/n.npy"])))["findings"][0]
verdict(found["nature"] == "slower", "no word of the hardware", found["text"])
