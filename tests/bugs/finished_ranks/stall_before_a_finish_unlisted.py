#!/usr/bin/python3
"""A stall that falls back in the last window before its rank finishes is no longer listed.

Trigger: rank 3 takes 8 times as long in steps 294-298, is as usual in step 299, and then finishes before the
others. With widened windows, a stall that ends anywhere in the rank's last window goes, though its steps are stored
exactly.
CONTROL=1 lets the rank run on to the end.
"""
import os

import numpy as np

from lib.answers import CONTROL, FOLDER, even_work, laggard, stragglers, verdict

work = even_work(np.random.default_rng(1), 400, 16, [10, 5])
work[294:299, 3, 0] *= 8
table, trace = os.path.join(FOLDER, "t.csv"), os.path.join(FOLDER, "t.lag")
with open(table, "w") as out:
    print("first_step,steps,rank,region,ns,finished", file=out)
    for (step, rank, region), ms in np.ndenumerate(work):
        gone = rank < 4 and step >= 300 and not CONTROL
        print(f"{step},1,{rank},r{region},{0 if gone else int(ms * 1e6)},{1 if gone else ''}", file=out)
laggard("replay", table, "--out", trace)
listed = [(of["first_step"], of["steps"]) for of in stragglers(trace)]
verdict((294, 5) not in listed, "the stall of 5 steps from step 294", listed)
