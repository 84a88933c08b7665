#!/usr/bin/python3
"""Hosts and cores that are slow at different times are called "extra work" that moves, though all have the same cells.

Promise: with counts, a finding says whether its ranks have more work or are slower (docs/counts.md).
Trigger: two hosts and two pairs of cores are each 50% slower for a quarter of the run, and ranks wait for their
    neighbours. With CONTROL=1 every wait is a barrier.
Cause: the sets were not told apart where ranks wait for irregular neighbours, and a finding of moving load was never
held against the counts.
"""
from lib.answers import CONTROL, report, verdict
from lib.sheet import SLOW, in_z_order, trace

findings = report(trace(SLOW, grid=None if CONTROL else in_z_order))["findings"]
named = sum(any(f["nature"] == "slower" and set(ranks) <= set(f["ranks"]) for f in findings) for ranks, _ in SLOW)
false = [f["text"] for f in findings if "extra work" in f["text"] or "began to grow" in f["text"]
         or f["nature"] == "more_work"]
verdict(false or named < len(SLOW), "4 causes called slower, and no extra work", f"{named}, and {false[:1]}")
