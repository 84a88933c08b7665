#!/usr/bin/python3
"""One flipped bit in a block's manifest makes `report` wrong about all later, sound blocks.

Trigger: ranks 8-15 finish at step 100, and the manifest of the block that holds that step is damaged. For steps
300-399, which are sound, the load balance goes from 1.00 to 0.50, and ranks 0-7 are blamed for "lasting
differences". The control damages the block after that one.
"""
import json

import numpy as np
from lib.values import CONTROL, flip_bit, folder, laggard, lines, record, records, verdict

folder()
ns = np.random.default_rng(1).normal(1e8, 1e5, (400, 16, 1)).round()
record(ns, ["solve"], "t.lag", ends=[400] * 8 + [100] * 8)


def imbalance():
    return json.loads(laggard("report", "t.lag", "--steps", "300-399", "--json").stdout)["regions"][0]["imbalance_ns"]


before, sound = imbalance(), open("t.lag", "rb").read()
for at, manifest, _ in records("t.lag")[1:-1]:
    open("t.lag", "wb").write(sound)
    flip_bit("t.lag", at + 56 + manifest // 2)
    if lines(laggard("windows", "t.lag", "--steps", 170 if CONTROL else 100, "--json"))[0]["state"] == "gap":
        break
assert all(window["state"] == "saved" for window in lines(laggard("windows", "t.lag", "--steps", "300-", "--json")))
after = imbalance()
verdict(
    abs(after - before) <= 0.01 * before,
    f"the imbalance of the sound steps 300-399 to stay {before / 1e6:.1f} ms",
    f"{after / 1e6:.1f} ms",
)
