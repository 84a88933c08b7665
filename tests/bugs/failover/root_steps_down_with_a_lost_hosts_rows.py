#!/usr/bin/python3
"""A lost host that had half of the aggregators takes the whole unsaved block with it. The root is on a sound host, has
all the rows and reaches all three stores, but steps down before it has saved them, and then throws them away.

Promise: a lost host takes 1.3 s of steps (CHANGELOG 1.4.0; docs/cluster.md#the-beat).

Trigger: two hosts have a rank and two aggregators each, and the one without the root is lost after 50 steps. In the
control the root's host has three aggregators, so that the root still hears most.

Cause: the root stepped down for its neighbour, and the tile moved away from the only copy of the lost host's rows.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for

PLACES = ["h0", "h0", "h0" if CONTROL else "h1", "h1"]


def saved(lab):
    return sum(window["steps"] for window in lab.windows() if window["state"] == "saved")


def test(lab):
    lab.cluster(aggregators=PLACES)
    lab.services()
    for host in ("h0", "h1"):
        lab.start(f"agent-{host}", host,
                  [lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings(host), "--host", lab.host(host)])
    lab.launch([("h0", "s:250:200"), ("h1", "s:250:200")], delay=2)
    lab.at(12.6)
    if lab.root() is None or PLACES[lab.root()] != "h0":
        raise SetUp("the root is not on the first host")
    lab.cut("h1", None)
    lab.cut(None, "h1")
    lab.ranks[1].kill()
    for name in ["agent-h1"] + [f"aggregator{i}" for i, host in enumerate(PLACES) if host == "h1"]:
        lab.kill(name)
    is_right = wait_for(lambda: saved(lab) >= 40, 25, 1)
    return is_right, f"expected all but the last few of 50 steps; came {saved(lab)}"


main(test)
