#!/usr/bin/python3
"""A long outage in which the root changes ends a live run for good, if a rank had finished well before the outage and
its block was still open. All steps after that rank's last are then neither saved nor marked, though their rank goes on.

Promises: windows are never silently lost (the brief); if the hosts of all ranks that still ran are silent, "the run
stays open, as in an outage" (docs/cluster.md#failures).

Trigger: one host's rank finishes. The other host, which has the root, is cut off 12 s later, for longer than the
deadline, which only stands for the usual 900 s. The control has shorter blocks, so that the finish is saved by then.

Cause: a new root had heard no running rank, so it dated every unsaved finish to now, and took it for the job's end.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["h0", "a1", "a2"], flags=["--deadline-seconds", 10, "--block-steps", 8 if CONTROL else 64])
    lab.stores()
    lab.aggregator(0)
    if not wait_for(lambda: lab.root() == 0, 20):
        raise SetUp("no root")
    for index in (1, 2):
        lab.aggregator(index)
    for host in ("h0", "h1"):
        lab.agent(host)
    lab.launch([("h0", "s:400:100"), ("h1", "s:400:5")], delay=1.5)
    lab.at(14)
    lab.cut("h0")
    lab.cut(None, "h0")
    lab.at(34)
    lab.heal()
    lab.books()
    lab.await_end()
    return lab.settled() == 100, f"expected 100 steps, saved or marked; came {lab.settled()}, {gap_text(lab.gaps())}"


main(test)
