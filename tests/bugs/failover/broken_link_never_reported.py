#!/usr/bin/python3
"""With two aggregators, or more that alternate between two hosts, one broken link from an agent stops saving until
the link heals.

Trigger: one agent cannot reach the host of its leaf, but reaches the other aggregator, which is well. AGGREGATORS=4
puts four on the two hosts in turn. CONTROL=1 has three aggregators on three hosts: the tile then moves within
seconds, each time.
"""
import os
import time

from lib.cluster import CONTROL, main


def test(lab):
    hosts = ["a0", "a1", "a2"] if CONTROL else ["a0", "a1"] * (int(os.environ.get("AGGREGATORS", 2)) // 2)
    lab.cluster(aggregators=hosts, flags=["--block-steps", 8])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:250:400"), ("h1", "s:250:400")] * 2)
    lab.at(6)
    lab.cut("h1", hosts[lab.root()])
    blocks, since, longest = 0, time.monotonic(), 0
    while time.monotonic() < lab.t0 + 80 and longest < 30:
        if (now := sum(lab.log(f"aggregator{i}").count("settled") for i in range(len(hosts)))) > blocks:
            blocks, since = now, time.monotonic()
        longest = max(longest, time.monotonic() - since)
        time.sleep(0.25)
    return (
        longest < 20,
        (
            "expected the tile to move to the aggregator that all can reach, and saving to pause for some 8 s at most; "
            f"it paused for {longest:.0f} s{', and had not resumed' if longest >= 30 else ''}"
        ),
    )


main(test)
