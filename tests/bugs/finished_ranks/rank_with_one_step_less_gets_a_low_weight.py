#!/usr/bin/python3
"""Ranks with the same work in every step get unequal weights if one of them finishes exactly one step early.

Promise: P5 and D2.
Trigger: four ranks take 3, 4, 5 and 6 steps of 100 ms. With CONTROL=1 the last takes 7.
Cause: `ends_in_output` in src/query/rank_sums.cc takes any last step that a rank lacks for a final output.
"""
import numpy as np

from lib.answers import CONTROL, laggard, trace_with_ends, verdict

steps = 7 if CONTROL else 6
trace = trace_with_ends(np.full((steps, 4, 1), 100.0), [3, 4, 5, steps])
weights = [int(word) for word in laggard("export", trace, "--format", "weights").stdout.split()]
verdict(max(weights) > 1.03 * min(weights), "equal weights", weights)
