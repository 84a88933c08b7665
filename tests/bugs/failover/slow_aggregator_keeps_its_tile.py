#!/usr/bin/python3
"""An aggregator whose link is too slow keeps its tile until the rings overflow, while another stands idle.

Promise: a slow node is treated like a dead one, and `status` names it and blames no rank (docs/cluster.md).
Trigger: under `laggard run`, the link of the spare host that codes the rows drops to a third of what they need.
    The steps take 25 ms only so that the default rings fill sooner. CONTROL=1 cuts that host off altogether.
Cause: the root never weighed a leaf's pace.
"""
import time

from lib.slow_links import lines_of, root_host, start_job, status_of
from lib.stress import CONTROL, gaps, main


def test():
    hosts, job = start_job(4400)
    coder = root_host(hosts)  # A run's only tile is with the root.
    coder.cut() if CONTROL else coder.throttle("10mbit")
    time.sleep(90)
    said = status_of(hosts)
    print(said, flush=True)
    job.wait(150)
    found, is_named = gaps("job.lag"), CONTROL or coder.address in lines_of(said, "slow")
    return (not found and is_named and not lines_of(said, "held up"),
            f"expected no gap, and `status` to name {coder.address} and no rank; the trace has {found or 'no gap'}")


main(test)
