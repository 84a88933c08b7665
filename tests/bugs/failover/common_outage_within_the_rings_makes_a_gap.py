#!/usr/bin/python3
"""An outage of all ranks' hosts that the rings outlast makes a gap at the very moment at which it heals.

Promise: T3, "a failure shorter than the rings costs no data", and timing.h's kStall, which "outlasts ... everyone's
reconnecting after an outage".
Trigger: eight hosts are cut off together until their rings are nine tenths full, and come back within a second. The
program then slows down, so that the last tenth lasts for the 8 s that timing.h's kReconnection gives the links. No
deadline is set. CONTROL=1 heals when the rings are half full.
Cause: the 10 s without a move that overdue_end() asks for passed during the outage, when nobody could be heard. The
first host that reconnects brings a high `recorded`, and the root at once gives up the rows of those that are a
moment behind it.
"""
import time

from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster()
    hosts = [f"h{i}" for i in range(8)]
    lab.roles_for(*hosts)
    phases = "s:50:330 s:800:12 s:50:30"  # Rings of 291 rows, so with 64 saved the 356th step is one too many.
    lab.launch([(host, phases) for host in hosts], {"LAGGARD_RING_BYTES": "65536", "MORE_REGIONS": "37"})
    if not wait_for(lab.settled, 15):
        raise SetUp("the first block was not saved")
    time.sleep(0.5)  # The rings hear of it.
    rules = [(lab.cut(host, None), lab.cut(None, host)) for host in hosts]
    lab.at(11 if CONTROL else 16.6)
    for pair in rules:
        lab.heal(*pair)
        time.sleep(0.12)
    return lab.outcome("no gap")


main(test)
