#!/usr/bin/python3
"""A rank that is killed in a long tick has its part of it saved as if it had lived through it.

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
    lines = lab.exact("work")
    worked = [[line["of"].get(rank, 0) / 1e9 for rank in range(RANKS)] for line in lines]
    info = lab.lines("info", lab.run)[-1]
    # The trace must say in which tick the rank died. Before that it worked as the others did, and after it not at all.
    last = next((left["step"] - 1 for left in info["departures"] if left["how"] == "died"), len(worked) - 1)
    apart = [max(tick) - min(tick) for tick in worked[:last]] + [abs(tick[0] - tick[2]) for tick in worked]
    lived = sum(tick[1] for tick in worked)
    deaths = [(death["ranks"], death["earliest_ns"] / 1e9) for death in info["deaths"]]
    is_told = [ranks for ranks, at in deaths if abs(at - lived) < 1] == [[{"first": 1, "count": 1}]]
    return (
        max(apart) < 1 and not lab.gaps() and not any(tick[1] for tick in worked[last + 1:])
        and (not deaths if CONTROL else is_told),
        f"expected whole ticks and the death's time; got ranks {max(apart):.1f} s apart in one tick, "
        f"{gap_text(lab.gaps())}, and {deaths} after {lived:.1f} s of work",
    )


main(test)
