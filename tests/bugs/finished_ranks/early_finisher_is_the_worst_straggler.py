#!/usr/bin/python3
"""A rank that works like all others and then finishes early is listed as the run's worst straggler.

Trigger: no fault. One of 24 equal ranks finishes after 40 of 600 steps. Its whole life, steps 0-39, is then a stall
in `stragglers` and in the report's "Worst stalls", with a usual time of about zero.
CONTROL=1 lets that rank run to the end.
"""
import numpy as np

from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
ns = 8e6 * np.random.default_rng(1).uniform(0.99, 1.01, (600, 24, 1))
ends = [600] * 24
ends[17] = 600 if CONTROL else 40
record(ns, ["solve"], "t.lag", ends=ends)
found = lines(must("stragglers", "t.lag", "--json"))
print(must("stragglers", "t.lag").stdout)
verdict(not found, "no stall, since no time is over 2% from any other", f"{len(found)}: {found[:1]}")
