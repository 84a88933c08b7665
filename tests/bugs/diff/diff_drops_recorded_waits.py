#!/usr/bin/python3
"""`diff` says "B is faster" of a run that took half as long again, and whose trace shows that at full detail.

Trigger: A is replayed without waits, over budget, and is even. B has waits and the default budget. It has 4% less
work, but in each step some rank takes 60 ms more, and all wait for it. A takes about 101 s, and B 157 s.
CONTROL=1: A has the default budget.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, replay, show, trace_of, verdict

rng = np.random.default_rng(3)
a = replay(even_work(rng, 1000, 64, [60, 40]), ["r0", "r1"], *([] if CONTROL else ["--budget", 9000]))
work = even_work(rng, 1000, 64, [56, 40])
work[np.arange(1000), rng.integers(64, size=1000), 0] += 60
b = trace_of(work)
show("diff", a, b)
came = json.loads(laggard("diff", a, b, "--json").stdout)["verdict"]
verdict(came not in ("slower", "unknown"), "slower, or unknown", came)
