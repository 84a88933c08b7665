#!/usr/bin/python3
"""A host is lost together with the only aggregator, which has the copies of its rows. All of the
unsaved block becomes a gap.

Promise: a lost host takes 1.3 s of steps (docs/cluster.md#the-beat).

Trigger: both go at once. In the control the aggregator stays.

Cause: until their block is saved, rows are only in their ring and in the memory of one aggregator on another host.
"""
import shutil

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:500:40") for host in ("h0", "h1")])
    lab.at(15)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    if not CONTROL:
        lab.kill("aggregator0")
        lab.start("aggregator0")
    lab.await_end()
    saved = sum(window["steps"] for window in lab.windows() if window["state"] == "saved")
    return saved >= 20, f"expected 30 steps, but for the last 5 s; came {saved}, and {gap_text(lab.gaps())}"


main(test)
