#!/usr/bin/python3
"""One slow host is the only cause, at full detail, but its finding names sound ranks too.

Promise: every claim of a finding is measured before it is stated (docs/reading.md).
Trigger: ranks 160-191 are 50% slower for 80 steps, on a sheet whose last row is short. With CONTROL=1 the sheet is
square.
Cause: the model of the waits lacked the host's true neighbours, so their waiting for it passed for slow transfers of
their own.
"""
from lib.answers import CONTROL, report, verdict
from lib.sheet import SLOW, in_rows, in_z_order, trace

findings = report(trace(SLOW[:1], grid=in_z_order if CONTROL else in_rows))["findings"]
named = {rank for f in findings for rank in f["ranks"]}
verdict(named != set(SLOW[0][0]), "ranks 160-191 and no others", f"{len(named)} ranks: {[f['text'] for f in findings]}")
