#!/usr/bin/python3
"""Ranks that are killed seconds apart lose all of a tick that an outage has lengthened.

Trigger: small rings, and the only aggregator is away. One rank is killed 2 s before the other. CONTROL=1 kills both
at once.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    lab.launch(
        [("h0", "n:5:9000")] * 2, {"LAGGARD_WINDOWS": "clock", "LAGGARD_RING_BYTES": "32768", "MORE_REGIONS": "100"}
    )
    lab.at(2)
    lab.kill("aggregator0")
    for rank in (0, 1):
        lab.at(14 if CONTROL else 14 + 2 * rank)
        lab.ranks[rank].kill()
    lab.start("aggregator0")
    lab.await_end()
    worked = sum(line["of"].get(0, 0) for line in lab.exact("work")) / 1e9
    return worked > 14 - 2.6, f"expected all but 2.6 s of 14 s; got {worked:.1f} s, and {gap_text(lab.gaps())}"


main(test)
