#!/usr/bin/python3
"""The Mean column of `laggard slowest` counts finished ranks as zero, so all running ranks look slow.

Trigger: two of four equal ranks finish early. In the control none does.
"""

from lib.views import laggard, main, ns_in, run_with_early_finishers


def check():
    line = laggard("slowest", run_with_early_finishers(), "--steps", 150, "--total").splitlines()[1]
    is_right = abs(ns_in(line) / 10e6 - 1) < 0.05 and line.count(": ") == 2
    return is_right, "a mean of 10 ms, and only the two running ranks", repr(" ".join(line.split()))


main(check)
