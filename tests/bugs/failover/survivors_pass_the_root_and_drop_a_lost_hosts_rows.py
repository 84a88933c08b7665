#!/usr/bin/python3
"""A lost host that had half of the aggregators takes the whole unsaved block with it, if the others are on two hosts.
One of those has all the rows, but they pass the root back and forth, and the tile goes with it.

Promise: a lost host takes the steps since the last look with it (docs/cluster.md#the-beat). No tile leaves a working
aggregator until an absent one comes back (docs/spec/tree-protocol.md#where-a-leaf-runs).

Trigger: three hosts have a rank each, and one, one and two aggregators. The last is lost after 50 steps. In the
control it has one aggregator.

Cause: the root hears only two of four and misses a rank, so `Root::is_isolated` holds, and it steps down before the
steps are saved. Its successor begins by giving up the old root (`Liveness`), so the leaf moves and drops its rows.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for

HOSTS = ["h0", "h1", "h2"]
PLACES = HOSTS if CONTROL else [*HOSTS, "h2"]


def saved(lab):
    return sum(window["steps"] for window in lab.windows() if window["state"] == "saved")


def test(lab):
    lab.cluster(aggregators=PLACES)
    lab.services()
    for host in HOSTS:
        lab.start(f"agent-{host}", host,
                  [lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings(host), "--host", lab.host(host)])
    lab.launch([(host, "s:250:200") for host in HOSTS], delay=2)
    lab.at(12.6)
    if lab.root() not in (0, 1):
        raise SetUp("the root is not on the first two hosts")
    lab.cut("h2", None)
    lab.cut(None, "h2")
    lab.ranks[2].kill()
    for name in ["agent-h2"] + [f"aggregator{i}" for i, host in enumerate(PLACES) if host == "h2"]:
        lab.kill(name)
    is_right = wait_for(lambda: saved(lab) >= 40, 25, 1)
    return is_right, f"expected all but the last few of 50 steps; came {saved(lab)}"


main(test)
