#!/usr/bin/python3
"""A gap's steps lower what "one rebalance may cost".

Trigger: advice on rebalancing, in a trace with a long gap. With 600 of 1,000 steps missing, "pays if one rebalance
takes under 695 ms" becomes 277 ms, so a rebalance that pays well is advised against.
Control: no gap.
"""
import re

import numpy as np
from lib.answers import CONTROL, even_work, report, setup_failed, trace_of, verdict

work = even_work(np.random.default_rng(1), 1000, 128, [40, 10])
middle = np.arange(1000)[:, None] * 0.11 + 9
work[:, :, 0] *= 1 + 2 * np.exp(-(((np.arange(128) - middle) / 5) ** 2))
if not CONTROL:
    work[200:800] = np.nan
answer = report(trace_of(work))
advice = answer["remedies"]
told = re.search(r"under ([\d.]+) (ms|s)\b", advice["text"])
if not told:
    setup_failed("no advice: " + advice["text"])
told_ms = float(told[1]) * (1 if told[2] == "ms" else 1000)
true_ms = advice["saved_ns"] / 1e6 / (answer["saved_steps"] / advice["interval_steps"])
verdict(
    abs(told_ms / true_ms - 1) > 0.2,
    f"{true_ms:.0f} ms, the saving over the saved steps' rebalances",
    f"{told_ms:.0f} ms",
)
