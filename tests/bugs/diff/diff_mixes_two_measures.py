#!/usr/bin/python3
"""`diff` says "B is faster (-58%)" of the very same work, if B has no waits and lost its steps' lists.

Trigger: imbalance that moves; A records its waits and B does not; B's budget widened its windows.
Control: B has the default budget.
"""
import json

import numpy as np
from lib.answers import CONTROL, even_work, laggard, replay, verdict, with_barrier

rng = np.random.default_rng(1)
work = even_work(rng, 512, 64, [50, 20])
work[np.arange(512), rng.integers(64, size=512), 0] *= 3
a = replay(with_barrier(work, 0), ["r0", "r1", "barrier"])
b = replay(work, ["r0", "r1"], *([] if CONTROL else ["--budget", 9000]))
done = laggard("diff", a, b, "--json", check=False)
answer = json.loads(done.stdout) if done.returncode == 0 else {"verdict": "refused", "total_change_ns": 0}
verdict(
    answer["verdict"] in ("faster", "slower"),
    "no difference",
    f"{answer['verdict']}, by {answer['total_change_ns'] / 1e9:.1f} s",
)
