#!/usr/bin/python3
"""If all aggregators' links are too slow, moving a tile only has its rows sent again. And no rank is to blame.

Promise: a slow node hands over only while another can keep pace (docs/cluster.md).
Trigger: under `laggard run`, the links of all spare hosts drop to two thirds of what the rows need. The idle
    aggregator's link then has all that to spare. CONTROL=1 leaves the links alone.
"""
import time

from lib.slow_links import SPARE, lines_of, root_host, start_job, status_of
from lib.stress import CONTROL, gaps, main


def test():
    hosts, job = start_job(2400)
    root = root_host(hosts)
    for name in () if CONTROL else SPARE:
        hosts[name].throttle("14mbit")
    time.sleep(45)
    said = status_of(hosts)
    print(said, flush=True)
    has_stayed = f"2 of 2 at work; the root is {root.address}" in said
    is_named = CONTROL or root.address in lines_of(said, "slow")
    job.wait(150)
    found = gaps("job.lag")
    return (has_stayed and is_named and not lines_of(said, "held up") and not found,
            f"expected {root.address} to stay, and `status` to name it and no rank; the trace has {found or 'no gap'}")


main(test)
