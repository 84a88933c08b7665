#!/usr/bin/python3
"""`report` names ranks as overloaded, with their time a step, in steps long after they had finished.

Trigger: no fault. Ranks 18-23 of 24 finish after step 199. From step 300 on, ranks 0-11 have twice the work. The
finding is about "ranks 0-11, 18-23". So it is with `--steps` after the finish, wherever the overload began.
CONTROL=1 lets every rank run to the end.
"""
import json

import numpy as np

from lib.values import CONTROL, folder, must, record, verdict

folder()
work = 8e6 * np.random.default_rng(1).uniform(0.99, 1.01, (900, 24, 1))
work[300:, :12] *= 2
ends = [900] * 18 + [900 if CONTROL else 200] * 6
ns = np.concatenate([work, work.max(1, keepdims=True) - work + 2e5], 2)
record(ns, ["solve", "halo"], "t.lag", waits=[1], ends=ends)
wrong = []
for words in [], ["--steps", "400-"]:
    findings = json.loads(must("report", "t.lag", "--json", *words).stdout)["findings"]
    assert findings
    wrong += [of["text"] for of in findings if set(of["ranks"]) & set(range(18, 24))]
verdict(not wrong, "no finding that names ranks 18-23", wrong)
