#!/usr/bin/python3
"""`diff` takes a change in every second step for noise, and calls a run that is 15% longer the same.

Promise: A6, docs/diff.md: B is the same if the difference is within three standard errors.
Trigger: every second step of B is 30% longer. CONTROL=1 makes every fourth 60% longer.
"""
import json

import numpy as np

from lib.answers import CONTROL, even_work, laggard, trace_of, verdict

rng = np.random.default_rng(1)
before, after = (even_work(rng, 240, 16, [20, 10]) for _ in "ab")
period = 4 if CONTROL else 2
after[::period] *= 1 + 0.15 * period
answer = json.loads(laggard("diff", trace_of(before), trace_of(after), "--json").stdout)
total_ns = answer["a"]["total_ns"]
verdict(answer["verdict"] != "slower", "slower", f"{answer['verdict']}, at {answer['total_change_ns'] / total_ns:+.1%} "
        f"with an allowance of {answer['noise_ns'] / total_ns:.1%}")
