#!/usr/bin/python3
"""In a window whose steps have lost their lists, ranks that finish lower the mean, which invents imbalance.

Trigger: 1,024 even ranks; half finish after step 65, early in a window without steps' lists.
CONTROL=1: the default budget.
"""
import json

import numpy as np
from lib.values import CONTROL, folder, must, package, verdict, write_export

folder()
ns = (np.random.default_rng(1).lognormal(0, 0.01, (192, 1024, 2)) * [60e6, 30e6]).astype(np.int64)
write_export("t.csv", ns, ends=np.where(np.arange(1024) % 2, 66, 192))
must("replay", "t.csv", "--out", "t.lag", *([] if CONTROL else ["--budget", 6500]))
answer = json.loads(must("report", "t.lag", "--json").stdout)
frame = package().open("t.lag").summary(total=True)
shares = [answer["imbalance_ns"] / answer["wall_ns"], frame["imbalance_ns"].sum() / frame["max_ns"].sum()]
verdict(0 <= min(shares) and max(shares) < 0.04, "an imbalance of under 4%",
        "{:.1%} in the report and {:.1%} in Python".format(*shares))
