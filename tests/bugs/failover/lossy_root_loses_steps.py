#!/usr/bin/python3
"""A root whose host loses packets stays the root until the rings overflow.

Promise: a slow node is treated like a dead one, and `status` names it (docs/cluster.md).
Trigger: under `laggard run`, the root's host loses a fifth of its packets. The steps take 25 ms only so that the
    default rings fill sooner. CONTROL=1 loses all of them.
Cause: the stores kept the lease of a root that answered now and then, and nothing weighed its pace.
"""
import time

from lib.slow_links import root_host, start_job, status_of
from lib.stress import CONTROL, gaps, main


def test():
    hosts, job = start_job(5200)
    faulty = root_host(hosts)
    faulty.cut("" if CONTROL else "numgen random mod 100 < 20")
    time.sleep(110)
    print(f"The faulty host is {faulty.address}.", status_of(hosts), sep="\n", flush=True)
    job.wait(150)
    found = gaps("job.lag")
    return not found, f"expected no gap; the trace has {found or 'no gap'}"


main(test)
