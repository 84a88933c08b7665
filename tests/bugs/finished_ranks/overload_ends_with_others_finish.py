#!/usr/bin/python3
"""When two light ranks finish, `report` ends a lasting overload of other ranks at their finish.

Trigger: no fault. Ranks 0-4 of 8 have 30% more work in solve in all 600 steps. Ranks 6-7 finish after step 199. The
report says "in steps 0-199". With other noise it also blames rank 5, which is light, or misses the overload.
CONTROL=1 lets every rank run to the end.
"""
import json

import numpy as np

from lib.values import CONTROL, folder, must, record, verdict

folder()
work = np.array([8e6, 3e6]) * np.random.default_rng(1).uniform(0.99, 1.01, (600, 8, 2))
work[:, :5, 0] *= 1.3
total = work.sum(2, keepdims=True)
ns = np.concatenate([work, total.max(1, keepdims=True) - total + 2e5], 2)
record(ns, ["solve", "ice", "halo"], "own.lag", waits=[2], ends=[600] * 6 + [600 if CONTROL else 200] * 2)
must("export", "own.lag", "--out", "t.csv")  # Without a clock, the answer does not depend on the machine.
must("replay", "t.csv", "--out", "t.lag")
findings = [of for of in json.loads(must("report", "t.lag", "--json").stdout)["findings"] if of["kind"] != "runs_on"]
came = [(of["ranks"], of["first_step"], of["steps"]) for of in findings]
print(*(of["text"] for of in findings), sep="\n")
verdict(came == [([0, 1, 2, 3, 4], 0, 600)], "ranks 0-4 in all 600 steps", came)
