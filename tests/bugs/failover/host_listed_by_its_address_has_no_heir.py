#!/usr/bin/python3
"""In a run that was started by hand, the loss of a host with ranks and their leaf takes the whole unsaved block with
it, unless the cluster file spells that host exactly as `hostname` does. An IP address or a full name is enough.

Promise: a lost host takes the steps since the last look with it (docs/cluster.md#the-beat). One host is never the only
holder of rows that were sent, if another host has an aggregator (docs/spec/tree-protocol.md#where-a-leaf-runs).

Trigger: three hosts have a rank, an aggregator and an agent with the manual's command. The cluster file has their IP
addresses. The root's host is lost after 50 steps. In the control each host's name is its address.

Cause: `Agent::choose_spares` compares the host's name with the text of the aggregator's address, and so sends no
second copy to the heir.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for

HOSTS = ["h0", "h1", "h2"]


def saved(lab):
    return sum(window["steps"] for window in lab.windows() if window["state"] == "saved")


def test(lab):
    lab.cluster(aggregators=HOSTS)
    lab.services()
    for host in HOSTS:
        named = ["unshare", "--uts", "sh", "-c", f'hostname {lab.host(host) if CONTROL else host}; exec "$@"', "-"]
        lab.start(f"agent-{host}", host,
                  [*named, lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings(host)])
    lab.launch([(host, "s:250:200") for host in HOSTS], delay=2)
    lab.at(12.6)
    if (root := lab.root()) is None:
        raise SetUp("there is no root")
    lab.cut(HOSTS[root], None)
    lab.cut(None, HOSTS[root])
    lab.ranks[root].kill()
    lab.kill(f"agent-{HOSTS[root]}")
    lab.kill(f"aggregator{root}")
    is_right = wait_for(lambda: saved(lab) >= 40, 25, 1)
    return is_right, f"expected all but the last few of 50 steps; came {saved(lab)}"


main(test)
