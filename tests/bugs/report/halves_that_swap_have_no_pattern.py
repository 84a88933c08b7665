#!/usr/bin/python3
"""Two halves that are heavy in turn, step by step, lose 30% of the run, and `report` says that this "has no
pattern".

Trigger: 64 ranks with 1% noise; ranks 0-31 take 300 ms in r0 in even steps, 32-63 in odd ones, else 100 ms, as in a
red-black or leapfrog scheme. CONTROL=1 swaps every 8 steps.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, show, trace_of, verdict

work = even_work(np.random.default_rng(1), 256, 64, [100, 50])
first = np.arange(256) // (8 if CONTROL else 1) % 2 == 0
work[first, :32, 0] *= 3
work[~first, 32:, 0] *= 3
trace = trace_of(work)
show("report", trace)
answer = report(trace)
verdict(
    not answer["findings"],
    "a finding for the 26 s that the swap costs",
    f"{len(answer['findings'])} findings, and {answer['unexplained_ns'] / 1e9:.1f} s unexplained",
)
