#!/usr/bin/python3
"""An outage past the deadline still ENDS a live run beside finished ranks, if the silent host has an aggregator.

Trigger: one host's ranks finish early. The other host, which also runs aggregator 1, is later cut off for 18 s,
with a deadline of 10 s (900 s by default). Its ranks go on for 8 s after it is back.
CONTROL=1 has aggregator 1 on a host of its own.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0", "a1" if CONTROL else "h0", "a2"], flags=["--deadline-seconds", 10])
    lab.stores()
    lab.aggregator(0)
    if not wait_for(lambda: lab.root() == 0, 20):
        raise SetUp("no root")
    for index in (1, 2):
        lab.aggregator(index)
    for host in ("h0", "h1"):
        lab.agent(host)
    lab.launch([("h0", "s:100:350")] * 2 + [("h1", "s:100:20")] * 2, delay=1.5)
    lab.at(9)
    lab.cut("h0")
    lab.cut(None, "h0")
    lab.at(27)
    if lab.root() != 0:
        raise SetUp("the root has changed")
    lab.heal()
    lab.books()
    lab.await_end()
    return lab.settled() == 350, f"expected 350 steps, saved or marked; got {lab.settled()}, {gap_text(lab.gaps())}"


main(test)
