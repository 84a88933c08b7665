#!/usr/bin/python3
"""A rank that is killed in a long tick has its part of it saved beside the other ranks' whole ones.

Trigger: small rings, and the only aggregator is away. One rank is killed in the outage, and the others finish 4 s
later. CONTROL=1 kills no rank.
"""
from lib.cluster import CONTROL, gap_text, main

RANKS = 3


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    lab.launch(
        [("h0", "n:5:4000")] * RANKS, {"LAGGARD_WINDOWS": "clock", "LAGGARD_RING_BYTES": "32768", "MORE_REGIONS": "100"}
    )
    lab.at(2)
    lab.kill("aggregator0")
    lab.at(16)
    if not CONTROL:
        lab.ranks[1].kill()
    for rank in lab.ranks.values():
        rank.wait()
    lab.start("aggregator0")
    lab.await_end()
    worked = [[line["of"].get(rank, 0) / 1e9 for rank in range(RANKS)] for line in lab.exact("work")]
    gaps, widest = lab.gaps(), max(max(tick) - min(tick) for tick in worked)
    is_marked = [(g["reason"], g["missing_ranks"]) for g in gaps] == [("process_died", [{"first": 1, "count": 1}])]
    return (
        widest < 1 and (not gaps if CONTROL else is_marked),
        f"expected whole ticks, and then a gap; got ranks {widest:.1f} s apart in one tick, and {gap_text(gaps)}",
    )


main(test)
