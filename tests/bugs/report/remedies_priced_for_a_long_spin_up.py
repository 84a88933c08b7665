#!/usr/bin/python3
"""After a set-up of many quick steps, the report loses its advice to rebalance, which would save a third of the
run.

Trigger: 3,000 balanced set-up steps of 20 ms (11% of the run), then 300 steps of 1.6 s with a moving front.
CONTROL=1 makes the set-up 200 steps.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_of, verdict

rng = np.random.default_rng(1)
first = 200 if CONTROL else 3000
work = np.zeros((first + 300, 64, 3))
work[:first, :, :1] = even_work(rng, first, 64, [20])
work[first:, :, 1:] = even_work(rng, 300, 64, [600, 400])
work[first:, :, 1] += 600 * np.exp(-(((np.arange(64) - 5 - 0.18 * np.arange(300)[:, None]) / 3) ** 2))
remedies = report(trace_of(work))["remedies"] or {}
verdict(
    remedies.get("first_step") != first or "Rebalancing every" not in remedies.get("text", ""),
    f"advice to rebalance, for the steps from {first}",
    f"'{remedies.get('text')}', for the steps from {remedies.get('first_step')}",
)
