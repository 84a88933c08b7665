#!/usr/bin/python3
"""An aggregator that starts 3 s late costs steps, though the rings last 10 s, if a host was given back meanwhile.

Promises: T3 (a failure shorter than the rings costs no data), G1 (a host whose ranks ended may leave).
Trigger: a host is given back before any aggregator has run. With CONTROL=1 its agent stays.
Cause: every segment without an identity waited for live rings, however full those were.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.stores()
    for host in ("h0", "h1"):
        lab.agent(host)
    lab.launch([("h0", "s:2.5:7000"), ("h1", "s:2.5:300")], {"LAGGARD_WINDOWS": "steps", "MORE_REGIONS": "37"})
    lab.ranks[1].wait()
    if not CONTROL:
        lab.stop("agent-h1")
    lab.at(3)
    lab.aggregator(0)
    return lab.outcome("no gap")


main(test)
