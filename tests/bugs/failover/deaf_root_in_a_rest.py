#!/usr/bin/python3
"""Saving pauses for over 5 s when the root's host, which also has a store, goes deaf in a rest.

Trigger: 72 ranks, and four aggregators on two spare hosts. All packets to the root's host are dropped, from 1.5 s
before a block's last row. It depends on where that falls in the long beat, so it does not show in every run.
CONTROL=1 kills the root instead.
"""
import os
import time

from lib.cluster import CONTROL, main, wait_for

STEP, BLOCK = 0.4, 64


def test(lab):
    lab.cluster(stores=["x0", "x1", "h0"], aggregators=["x0", "x1", "x0", "x1"])
    lab.roles_for("h0", "h1")
    lab.launch(
        [(host, f"s:{STEP * 1000}:{2 * BLOCK}") for host in ("h0", "h1") for _ in range(36)],
        delay=float(os.environ.get("DELAY", 2.5)),
    )
    lab.at(BLOCK * STEP - 1.5)
    root = lab.root()
    lab.kill(f"aggregator{root}") if CONTROL else lab.cut(None, lab.aggregator_hosts[root])
    wait_for(lambda: any("settled" in lab.log(f"aggregator{i}") for i in range(4)), 20, 0.02)
    delay = time.monotonic() - lab.t0 - BLOCK * STEP
    return delay <= 5, f"expected the block within 5 s of its last row; got {delay:.1f} s"


main(test)
