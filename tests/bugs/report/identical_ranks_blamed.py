#!/usr/bin/python3
"""Sixteen ranks with identical times: "Overloaded: ranks 0-9 took 5.5% longer than the others throughout".

Trigger: all ranks have the same values, as a timer of whole milliseconds or a synthetic input gives. It showed in 3
of 60 balanced runs with random regions, all three without noise and of 16 ranks.
Control: 1% of noise.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 100, 16, [20, 10, 100, 20, 10, 20, 50], 0.01 if CONTROL else 0)
findings = report(trace_of(work))["findings"]
verdict(findings, "no finding", [finding["text"] for finding in findings])
