#!/usr/bin/python3
"""An outage of all ranks' hosts that the rings outlast makes a gap at the very moment at which it heals.

Promise: T3, "a failure shorter than the rings costs no data", and timing.h's kStall, which "outlasts ... everyone's
reconnecting after an outage".
Trigger: eight hosts are cut off together until their rings are nine tenths full, and come back within a second. No
ring overflows, and no deadline is set. (If all heal at once, half of the runs show it.) CONTROL=1 heals when the rings
are three quarters full.
Cause: the 10 s without a move that overdue_end() asks for passed during the outage, when nobody could be heard. The
first host that reconnects brings a high `recorded`, and the root at once gives up the rows of those that are a
moment behind it. After an outage longer than the rings (HEAL=46), that takes most of the rows that the rings kept.
"""
import os
import time

from lib_core import CONTROL, main


def test(lab):
    lab.cluster()
    hosts = [f"h{i}" for i in range(8)]
    lab.roles_for(*hosts)
    lab.launch([(host, "s:100:480") for host in hosts], {"LAGGARD_RING_BYTES": "65536", "MORE_REGIONS": "37"})
    lab.at(7.5)
    rules = [(lab.cut(host, None), lab.cut(None, host)) for host in hosts]
    lab.at(28 if CONTROL else float(os.environ.get("HEAL", 33.2)))
    for pair in rules:
        lab.heal(*pair)
        time.sleep(0.12)
    return lab.outcome("no gap")


main(test)
