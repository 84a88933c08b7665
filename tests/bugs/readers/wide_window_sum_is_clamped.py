#!/usr/bin/python3
"""A wide window's value is cut off at 104 days, and still called exact.

Trigger: far from ordinary. One rank's time in one region, summed over a wide window, passes 64 x 39 hours: steps of
9 minutes in a window of 16,384, or times read in too large a unit. The control's steps are a hundredth as long.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, replay, verdict

folder()
ns = np.random.default_rng(1).integers(5 * 10**13, 10**14, (1024, 64, 12)) // (100 if CONTROL else 1)
replay(ns, "t.lag", "--budget", 7000)
lists = lines(must("slowest", "t.lag", "--json", "--regions", 0))
assert lists
true = [int(ns[of["first_step"]:of["first_step"] + of["steps"], :, 0].sum(axis=0).max()) for of in lists]
verdict(true == [of["ns"][0] for of in lists], f"the slowest to be {true}", [of["ns"][0] for of in lists])
