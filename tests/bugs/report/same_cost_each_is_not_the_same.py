#!/usr/bin/python3
""""At the same X each" is said of ranks whose cost for each unit is far from the same.

What happens: a region takes 20 ms, and 0.5 us for each cell. One host has three times the cells. The report says
"took 66% longer than the others ... They had 2.99 times the cells, at the same 1.50 us each". Three times the cells
at the same cost would be 200% longer. They took 0.83 us for each, as `per_unit` in the JSON has it, and a cell adds
0.50 us. Whoever prices a move of cells by the sentence is off by a factor of three.

Promise: docs/counts.md, the sentence for `more_work`; docs/reading.md, "Every claim is measured on the values first".

Trigger: the region has a fixed part, or a part that follows a second, even count. CONTROL=1 has none.

Cause: the sentence gave the others' time over their units, though only the fitted slope had been tested.
"""
import re

import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import counted_trace

cells = np.random.default_rng(1).integers(19_000, 21_000, 64)
cells[8:16] *= 3
work = np.stack([np.ones((200, 64)) * (cells * 5e-4 + (0 if CONTROL else 20)), np.full((200, 64), 5.0)], axis=2)
first = report(counted_trace(work, ["solve", "mix"], {"cells": cells}))["findings"][0]
print(first["text"], first["per_unit"], sep="\n")
same = [float(number) * {"ns": 1, "us": 1e3}[unit] for number,
        unit in re.findall(r"same ([\d.]+) (ns|us)", first["text"])]
verdict(first["nature"] != "more_work" or any(not 425 < ns < 575 for ns in same),
        "more_work, and as the same cost only the 500 ns that a cell adds on every rank",
        f"{first['nature']}, the same {same} ns, with {first['per_unit']}")
