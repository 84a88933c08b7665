#!/usr/bin/python3
"""A host crashes while the run waits for a step, and comes back with its roles but without its rings. The whole run is
then lost, though the heir had all its time. If the host stays away, that is saved.

Promise: while a run waits for a step, a lost host takes no more than its last seconds with it
(docs/windows.md#when-the-clock-takes-over). Roles restart with the same command (docs/cluster.md#starting-the-roles).

Trigger: three hosts have an aggregator and a rank of each of two tiles, and no steps. One crashes after 9 s, and
its aggregator starts again 6 s later. In the control it does not.

Cause: `Root::update_owners` keeps tiles in place only if a silent rank has sent steps. A standby does not count, so the
tile goes back to the empty aggregator, and the only copy is left behind.
"""
import shutil

from lib.cluster import CONTROL, SetUp, gap_text, main

HOSTS = ["h0", "h1", "h2"]


def test(lab):
    lab.cluster(aggregators=HOSTS, flags=["--tile-ranks", 3, "--deadline-seconds", 15])
    lab.services()
    for host in HOSTS:
        lab.start(f"agent-{host}", host,
                  [lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings(host), "--host", lab.host(host)])
    lab.launch([(host, "n:50:400") for host in HOSTS * 2], delay=2)
    lab.at(9)
    if lab.root() not in (0, 1):
        raise SetUp("the root is not on the first two hosts")
    lab.kill("agent-h2")
    lab.kill("aggregator2")
    lab.ranks[2].kill()
    lab.ranks[5].kill()
    shutil.rmtree(lab.rings("h2"))
    lab.at(15)
    if not CONTROL:
        lab.start("aggregator2")
    lab.ranks[0].wait()
    lab.await_end()
    turns = sum(line["of"].get(2, 0) for line in lab.exact("count")) // 10**6
    return turns >= 100, f"expected most of the lost rank's 180 turns; came {turns}, and {gap_text(lab.gaps())}"


main(test)
