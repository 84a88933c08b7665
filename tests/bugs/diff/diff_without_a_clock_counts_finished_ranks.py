#!/usr/bin/python3
"""Without a clock, `diff` calls a run faster because some of its ranks finish early, though the rest take as long.

Trigger: both runs have 200 steps of 10 ms. In B, half of the ranks finish after 100. CONTROL=1: none does.
"""
import json

import numpy as np
from lib.values import CONTROL, folder, must, verdict, write_export

folder()
ns = np.full((200, 8, 2), [9_000_000, 1_000_000])
for name, end in ("a", 200), ("b", 200 if CONTROL else 100):
    write_export(f"{name}.csv", ns, ends=[200] * 4 + [end] * 4, waits=[1])
    must("replay", f"{name}.csv", "--out", f"{name}.lag")
print(must("diff", "a.lag", "b.lag").stdout)
found = json.loads(must("diff", "a.lag", "b.lag", "--json").stdout)
came = [found["verdict"], found["b"]["total_ns"], json.loads(must("report", "b.lag", "--json").stdout)["wall_ns"]]
verdict(came == ["same", 2e9, 2e9], "the same, and 2 s in both `diff` and `report`", came)
