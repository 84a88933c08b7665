#!/usr/bin/python3
"""A group that slows steadily "took 145 ms a step against 70 ms ... from step 120 on". It took 108 ms then.

Trigger: two components, of which one grows slower all through the run and passes the other.
Control: the group slows all at once, at step 120.
"""
import re

import numpy as np
from lib.answers import CONTROL, even_work, report, setup_failed, trace_of, verdict

work = even_work(np.random.default_rng(1), 400, 64, [70, 30])
work[:, :32, 1] = 0
work[:, 32:, 0] = 0
steps = np.arange(400)[:, None]
work[:, 32:, 1] *= 1 + (3 * (steps >= 120) if CONTROL else steps / 100)
finding = next((f for f in report(trace_of(work))["findings"] if f["kind"] == "slow_group"), None)
if not finding:
    setup_failed("no slow group")
true_ms = work[finding["first_step"]:finding["first_step"] + finding["steps"], 32:, 1].mean()
of_the_end = re.search(r"\b(last|end|finally)\b", finding["text"])
verdict(
    not of_the_end and abs(finding["claim"]["ns"] / 1e6 / true_ms - 1) > 0.2,
    f"{true_ms:.0f} ms a step, or words that say it is the end's figure",
    finding["text"],
)
