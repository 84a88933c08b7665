#!/usr/bin/python3
"""A host that is cut off for half of the deadline loses steps that it had delivered in time, long before.

Trigger: a block stays open for longer than the deadline: here 64 steps of 0.7 s and a deadline of 30 s, and with
the default 900 s any wide block of the budget's fifth rung. A host with ranks and their aggregator is cut off for
16 s.
CONTROL=1 has the same cut, but with a deadline of 900 s.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main


def test(lab):
    lab.cluster(aggregators=["h0", "h1", "a2"], flags=["--deadline-seconds", 900 if CONTROL else 30, "--tile-ranks", 2])
    lab.roles_for("h0", "h1")
    lab.launch([("h1", "s:700:64")] * 2 + [("h0", "s:700:64")] * 2)  # The first tile is at home on h1.
    lab.at(28)
    if lab.root() == 1 or lab.settled() > 0:
        raise SetUp("the run did not begin as planned")
    lab.cut("h1")
    lab.cut(None, "h1")
    lab.at(44)
    lab.heal()
    lab.books()
    lab.await_end()
    gaps = lab.gaps()
    return not gaps, f"expected no gap after a cut of 16 s; got {gap_text(gaps)}"


main(test)
