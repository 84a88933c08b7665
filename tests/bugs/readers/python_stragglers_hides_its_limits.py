#!/usr/bin/python3
"""Python's stragglers() is silent where the command says that its list is incomplete, and can be empty beside
stalls.

Trigger: rank 0 takes three times as long in every 50th step. The command says "Left out as periodic output"; Python
returns an empty frame, with no warning and no way to ask. The notes on overfull blocks, and on runs of over 500
million values (any full-size run), are lost on the same line. CONTROL=1 has the stalls at uneven intervals.
"""
import warnings

import numpy as np
from lib.values import CONTROL, folder, must, package, replay, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.01, (600, 64, 2)) * [100e6, 50e6]
ns[[25, 90, 133, 301, 377, 512] if CONTROL else slice(25, None, 50), 0, 0] *= 3
replay(ns, "t.lag")
print(must("stragglers", "t.lag").stdout)
with warnings.catch_warnings(record=True) as said:
    warnings.simplefilter("always")
    frame = package().open("t.lag").stragglers()
told = [str(warning.message) for warning in said if "periodic" in str(warning.message)] + list(frame.attrs)
verdict(len(frame) > 0 or bool(told), "episodes, or word of those left out", f"{len(frame)} rows and {told}")
