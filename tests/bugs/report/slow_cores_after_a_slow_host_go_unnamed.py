#!/usr/bin/python3
"""Two ranks that are 50% slower for 80 steps cost 9% of the run, and get no finding.

Promise: `report` says who fell behind, where and when.
Trigger: a host was slow just before them, and ranks wait for their neighbours. With CONTROL=1 every wait is a barrier.
Cause: it needed neighbours that fit no regular grid, whose waiting passed for slow transfers.
"""
from lib.answers import CONTROL, report, verdict
from lib.sheet import SLOW, in_z_order, trace

findings = report(trace(SLOW[1:3], grid=None if CONTROL else in_z_order))["findings"]
named = {rank for f in findings for rank in f["ranks"]}
verdict(not named >= set(SLOW[2][0]), "a finding with ranks 77 and 901", f"{[f['text'] for f in findings]}")
