#!/usr/bin/python3
"""With a count of cells, rank 0's output is told as slower cells and blamed on the hardware.

Rank 0 alone writes output every ten steps. The finding has the `nature` `slower`: "It had 1.00 times the cells, and
took 101 us for each against 0 ns. ... Next, see whether that follows the hardware". The exported costs give that
sound rank the speed 0.69.

Promise: C5, docs/counts.md: `nature` is null if no count "bears on that region"; "A count on which no time depends
gets no cost".
Trigger: the program states its cells. CONTROL=1 does not.
Cause: `fit` takes the mean over all ranks for the fixed cost of a region that only one rank enters, and
`without_needless_fixed_part` then gives that to the only count. `reason_of_slowness` takes any such cost for a
bearing.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 200, 8, [20, 0])
work[::10, 0, 1] = 100
np.save(f"{FOLDER}/cells.npy", np.full((200, 8), 1000))
found = report(trace_of(work, *([] if CONTROL else ["--counts", f"cells={FOLDER}/cells.npy"])))["findings"][0]
verdict(found["nature"] == "slower" or "hardware" in found["text"], "periodic work that the cells have no part in",
        found["text"])
