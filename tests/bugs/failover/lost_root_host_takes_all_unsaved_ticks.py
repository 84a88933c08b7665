#!/usr/bin/python3
"""In ticks, the loss of the root's host takes every unsaved tick with it, though another host had all their rows.

Promise: a lost host takes 1.3 s of steps, and rows that are coded on their own host also go to an heir
(CHANGELOG 1.4.0, docs/cluster.md#the-beat, docs/spec/tree-protocol.md#where-a-leaf-runs).

Trigger: three hosts with ranks and an aggregator each, in ticks. The root's host is lost when the ticks have got
longer since the last saved block. The control loses another host at the same moment. From 129 ranks up, that is so
for all of a run's first 82 s. Under `run` with two aggregators, the loss of the other one's host does the same, since
the root then steps down and is elected again.

Cause: a new root went back to the ledger's schedule, so leaves and heirs dropped the rows that were cut by its
predecessor's longer ticks.
"""
import re
import time

from lib import timetable
from lib.cluster import CONTROL, SetUp, main, wait_for

HOSTS = ["h0", "h1", "h2"]


def test(lab):
    lab.cluster(aggregators=HOSTS)
    lab.services()
    for host in HOSTS:
        lab.start(f"agent-{host}", host, [lab.laggard, "agent", "--cluster", lab.file, "--rings", lab.rings(host),
                                          "--host", lab.host(host)])
    timetable.launch(lab, [(host, "n:100:900") for host in HOSTS for _ in range(44)], {"LAGGARD_WINDOWS": "clock"}, 2)
    lab.at(35)
    root = lab.root()
    if not wait_for(lambda: "ticks of 1280 ms" in lab.log(f"aggregator{root}"), 20):
        raise SetUp("the ticks did not get longer")
    time.sleep(10)
    if lab.root() != root or "settled" in lab.log(f"aggregator{root}").split("ticks of 1280 ms")[-1]:
        raise SetUp("the root has changed, or saved a block of the longer ticks")
    lost = (root + 2) % 3 if CONTROL else root
    lab.cut(HOSTS[lost], None)
    lost_at = time.monotonic() - lab.t0
    lab.cut(None, HOSTS[lost])
    lab.kill(f"aggregator{lost}")
    lab.kill(f"agent-{HOSTS[lost]}")
    time.sleep(15)
    for process in lab.ranks.values():
        process.kill()
    time.sleep(15)
    for i in range(3):
        print(*re.findall(r"\S+ info: ((?:from step|now the root|settled)[^(\n]*)", lab.log(f"aggregator{i}"))[-5:],
              sep="\n")
    saved = lab.saved_until()
    return saved >= lost_at - 4, (f"expected ticks up to two ticks and a beat before the loss at {lost_at:.1f} s; "
                                  f"came ticks up to {saved:.1f} s")


main(test)
