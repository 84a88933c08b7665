#!/usr/bin/python3
"""One flipped bit in the first block takes the groups from the whole trace, if a rank has finished by the second.

Trigger: one rank finishes in the first block, and one byte of that block's manifest is damaged.
CONTROL=1 lets every rank run to the end, with the same damage.
"""
import json

import numpy as np

from lib.values import CONTROL, flip_bit, folder, laggard, record, records, verdict

folder()
ns = np.random.default_rng(1).uniform(0.99, 1.01, (600, 24, 2))
ns[:, :12] *= [8e6, 0]
ns[:, 12:] *= [0, 4e6]
ends = [600] * 23 + [600 if CONTROL else 60]
record(ns, ["ocean", "ice"], "t.lag", ends=ends)


def groups():
    return [group["name"] for group in json.loads(laggard("info", "t.lag", "--json").stdout)["groups"]]


before = groups()
assert len(before) == 2, before
at, manifest, _ = records("t.lag")[1]
flip_bit("t.lag", at + 56 + manifest // 2)
print(laggard("report", "t.lag").stdout)
verdict(groups() == before, f"the groups {before}", groups())
