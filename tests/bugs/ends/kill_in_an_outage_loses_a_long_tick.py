#!/usr/bin/python3
"""A job in ticks that is killed during an outage loses all of a tick that the outage has lengthened.

Trigger: small rings, and the only aggregator is away for 25 s. The ranks are killed before it returns. CONTROL=1
leaves the aggregator alone.
"""
import time

from lib.cluster import CONTROL, gap_text, main

RANKS = 3


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    began = lab.launch(
        [("h0", "n:5:100000")] * RANKS,
        {"LAGGARD_WINDOWS": "clock", "LAGGARD_RING_BYTES": "32768", "MORE_REGIONS": "100"},
    )
    lab.at(5)
    if not CONTROL:
        lab.kill("aggregator0")
    lab.at(30)
    for rank in lab.ranks.values():
        rank.kill()
    lived = time.monotonic() - began
    if not CONTROL:
        lab.start("aggregator0")
    lab.await_end()
    elapsed = lab.saved_until()
    worked = [sum(line["of"].get(rank, 0) for line in lab.exact("work")) / 1e9 for rank in range(RANKS)]
    return (
        all(lived - 2.6 < seconds < lived + 0.5 for seconds in [elapsed, lab.length(), *worked]),
        f"expected all but 2.6 s of {lived:.1f} s; got {elapsed:.1f} s, work of {worked}, and {gap_text(lab.gaps())}",
    )


main(test)
