#!/usr/bin/python3
"""A region that under half of the ranks run, at 20 us a cell, is exported as a sure fixed cost of every rank.

Promise: C7.
Trigger: 28 ranks of 64 have daylight, and compute radiation. With CONTROL=1, 36 do.
Cause: `may_bear` in src/analysis/costs/cost_model.cc drops the count before the fit, so it is not even in doubt.
"""
import numpy as np

from lib.answers import CONTROL, verdict
from lib.counted import costs, counted_trace

cells = np.random.default_rng(1).integers(900, 1500, 64)
has_daylight = np.arange(64) < (36 if CONTROL else 28)
work = np.broadcast_to(np.stack([cells * 0.01, has_daylight * cells * 0.02], axis=1), (60, 64, 2))
cost = costs(counted_trace(work, ["dynamics", "radiation"], {"cells": cells}))[0]["regions"][1]
verdict(cost["unit_ns"]["cells"] == 0 and cost["unsure_ns"]["cells"] == 0, "a cost for a cell, or a doubt", cost)
