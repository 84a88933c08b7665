#!/usr/bin/python3
"""A finding on ranks 0, 8, 16 and 24-31 is worded "one rank in 8 (0, 8, ... 24)": seven of eleven are left out.

Trigger: four or more evenly spaced runs of slow ranks, all single ranks but the last (first ranks of hosts, and one
slow host).
Control: ranks 0, 8, 16 and 24.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, setup_failed, trace_of, verdict

slow = [0, 8, 16, 24] + ([] if CONTROL else list(range(25, 32)))
work = even_work(np.random.default_rng(1), 200, 64, [70, 30])
work[:, slow, 0] *= 2
finding = report(trace_of(work))["findings"][0]
if finding["ranks"] != slow:
    setup_failed(finding["text"])
who = finding["who"]
verdict(str(slow[-1]) not in who and "more" not in who, f"words that cover ranks {slow}", who)
