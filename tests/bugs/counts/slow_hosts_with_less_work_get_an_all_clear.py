#!/usr/bin/python3
"""Slow hosts with less work are not found once they are a third of the hosts.

Three hosts of eight take twice as long for a cell, and have half as many. The exported costs have their speed.

Promise: C6, docs/counts.md: "Slow host with less work" is a host that takes at least 15% longer for each unit.
Trigger: three or four such hosts. CONTROL=1 has one.
"""
import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import counted_trace

expected, came = [], []
for slow_ranks in [8] if CONTROL else [24, 32]:
    slowness = np.where(np.arange(64) < slow_ranks, 2, 1)
    cells = np.tile(np.random.default_rng(1).integers(970, 1030, 64) // slowness, (200, 1))
    findings = report(counted_trace(0.03 * (cells * slowness)[:, :, None], ["solve"], {"cells": cells}))["findings"]
    expected.append([list(range(slow_ranks))])
    came.append([of["ranks"] for of in findings if of["nature"] == "slower"])
verdict(came != expected, "the slow hosts", came)
