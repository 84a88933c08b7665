#!/usr/bin/python3
"""Slow hosts with less work are not found once they are a third of the hosts.

Three hosts of eight take twice as long for a cell, and have half as many. The exported costs have their speed.

Promise: C6, docs/counts.md: "Slow host with less work" is a host that takes at least 15% longer for each unit.
Trigger: three such hosts. CONTROL=1 has one.
"""
import numpy as np

from lib.answers import CONTROL, report, verdict
from lib.counted import counted_trace

slowness = np.where(np.arange(64) < (8 if CONTROL else 24), 2, 1)
cells = np.tile(np.random.default_rng(1).integers(970, 1030, 64) // slowness, (200, 1))
findings = report(counted_trace(0.03 * (cells * slowness)[:, :, None], ["solve"], {"cells": cells}))["findings"]
verdict(not any(of["nature"] == "slower" and 0 in of["ranks"] for of in findings), "the slow hosts",
        [of["text"] for of in findings])
