#!/usr/bin/python3
"""Ranks do the same work and never stall, but `status` says that some of them hold a step up.

Promise: `status` shows the ranks that hold the next window up (docs/cluster.md).
Trigger: it is asked many times, so that some answers fall between the reports of two ranks. CONTROL=1 asks only for
    the state of the run.
Cause: it named every rank whose row of the fastest rank's last step was still on its way.
"""
import time

from lib.slow_links import lines_of, start_job, status_of
from lib.stress import CONTROL, main


def test():
    hosts, job = start_job(1200)
    said = "".join(time.sleep(0.5) or status_of(hosts) for _ in range(22))
    job.wait(60)
    assert lines_of(said, "processes")
    blame = "" if CONTROL else lines_of(said, "held up") + lines_of(said, "slow")
    return not blame, f"expected `status` to blame nobody; came {blame!r}"


main(test)
