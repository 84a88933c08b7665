#!/usr/bin/python3
"""`report --group` says that processes "do not all wait for each other in every step", though they do.

Trigger: two groups that meet in one barrier at the end of every step.
Control: the same trace without --group.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, trace_of, verdict

work = even_work(np.random.default_rng(1), 200, 8, [30, 20])
work[:, :4, 0] = 0
work[:, 4:, 1] = 0
work[:, 5, 0] *= 1.5
trace = trace_of(work)
horizons = [
    report(trace, *flags)["parts"][0]["horizon_steps"]
    for flags in ([[]] if CONTROL else [["--group", 0], ["--group", 1]])
]
verdict(any(each and each > 1.1 for each in horizons), "all meet in every step", f"horizon_steps {horizons}")
