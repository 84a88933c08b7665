#!/usr/bin/python3
"""The exported speeds leave out a region that runs every twelfth step, though it is 95% of the work.

The chemistry takes 500 us for a cell, and twice that on one host. The other region takes 2 ms on every rank.

Promise: C7, docs/counts.md: `speeds` are each rank's speed, and the target weights of METIS.
Trigger: the chemistry runs every twelfth step. CONTROL=1 runs it every eighth.
"""
import numpy as np

from lib.answers import CONTROL, verdict
from lib.counted import costs, counted_trace

cells = np.random.default_rng(1).integers(700, 1300, 32)
work = np.zeros((240, 32, 2))
work[:, :, 0] = 2
work[::8 if CONTROL else 12, :, 1] = 0.5 * cells * np.where(np.arange(32) < 8, 2, 1)
[model] = costs(counted_trace(work, ["advect", "chemistry"], {"cells": cells}))
ratio = np.mean(model["speeds"][:8]) / np.mean(model["speeds"][8:])
verdict(ratio > 0.6, "about half the others' speed", f"{ratio:.2f} of it")
