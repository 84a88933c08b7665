#!/usr/bin/python3
"""Ranks that finished after step 99 are blamed for steps 200-299, or else the rank that was slow then is not named.

Trigger: 16 equal ranks; some finish after step 99, and rank 0 runs one step more than the rest. It is 50% slower in
steps 200-299. With 4 finished, the report says "ranks 0, 12-15 took 50% longer"; with 8, it has no such finding.
CONTROL=1 has rank 0 end with the rest.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_with_ends, verdict


def blamed(finished):
    work = even_work(np.random.default_rng(3), 400, 16, [10, 5])
    work[200:300, 0, 0] *= 1.5
    ends = [400] + [400 if CONTROL else 399] * (15 - finished) + [100] * finished
    return [of["ranks"] for of in report(trace_with_ends(work, ends))["findings"] if of["kind"] == "overloaded"]


came = [blamed(4), blamed(8)]
verdict(came != [[[0]], [[0]]], "rank 0 alone to be overloaded, with 4 and with 8 finished ranks", came)
