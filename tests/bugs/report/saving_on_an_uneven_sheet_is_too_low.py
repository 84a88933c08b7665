#!/usr/bin/python3
"""A saving is given as one figure that is a third too low. Release 1.3 was right on runs of this kind.

Promise: savings are computed bounds (CHANGELOG.md, 1.4.0).
Trigger: a slow host and then two slow cores, on a sheet whose last row is short. With CONTROL=1 every wait is a
barrier.
Cause: the best model fitted nearly all ranks but lacked the slow ranks' few neighbours. Their waiting was played as a
slow link, which stays when the host is mended.
"""
from lib.answers import CONTROL, report, verdict
from lib.sheet import SLOW, in_rows, trace, wall_s

grid, (host, cores) = None if CONTROL else in_rows, SLOW[1:3]
true_s = wall_s([host, cores], grid=grid) - wall_s([cores], grid=grid)
found = [f for f in report(trace([host, cores], grid=grid))["findings"] if set(host[0]) <= set(f["ranks"])]
ranges = [(f["least_ns"] / 1e9, f["most_ns"] / 1e9) for f in found]
right = ranges and all(least * 0.95 <= true_s <= most * 1.05 and most <= 2 * least for least, most in ranges)
verdict(not right, f"a range around {true_s:.2f} s", f"{ranges}")
