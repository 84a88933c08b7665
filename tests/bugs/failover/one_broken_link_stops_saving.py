#!/usr/bin/python3
"""One broken link, from a host with ranks to a host with many aggregators, stops all saving for as long as it lasts.
An aggregator on another host, which everyone can reach, never gets the work, and the rings overflow into gaps.

Promise: if the link between an aggregator and an agent breaks, the aggregators at its ends go without work and the
others take it (docs/cluster.md#failures). Where another node can take over, saving resumes while the fault still
holds (docs/spec/promises.md).

Trigger: 16 aggregators on one host and one on another, as `run` places them with one spare host
(docs/running.md#sizing). One compute host loses its link to the first. The control has one aggregator on each.

Cause: the root benched one aggregator at a time for 30 s, and gave its tile to the next of the same host. The first was
back before the last had been tried.
"""
import re

from lib import timetable
from lib.cluster import CONTROL, SetUp, gap_text, main


def test(lab):
    lab.cluster(aggregators=["svc"] * (1 if CONTROL else 16) + ["other"])
    lab.roles_for("h0", "h1")
    timetable.launch(lab, [(host, "s:20:5000") for host in ("h0", "h0", "h1", "h1")], {"LAGGARD_RING_BYTES": "250000"})
    lab.at(8)
    lab.cut("h1", "svc")
    lab.cut("svc", "h1")
    lab.at(9)
    before = lab.settled()
    if before < 200:
        raise SetUp("nothing was saved before the cut")
    lab.at(98)
    print("accused:", *re.findall(r"info: aggregator (\d+) ", lab.log(f"aggregator{lab.root()}")))
    saved = timetable.info(lab)["saved_steps"]
    return saved >= 4000 and not lab.gaps(), (
        f"expected nearly all of 4,900 steps to be saved, with no gap; came {saved}, of which {before} before the cut, "
        f"and {gap_text(lab.gaps())}")


main(test)
