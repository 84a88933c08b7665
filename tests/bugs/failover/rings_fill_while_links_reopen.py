#!/usr/bin/python3
"""An outage that ends a second before the rings are full can still overflow them.

Promise: T3, "a failure shorter than the rings costs no data".
Trigger: eight hosts are cut off together, and the last comes back 1 s before the rings are full. It shows in about one
run of three. CONTROL=1 heals when they are three quarters full.
Cause: links take up to 1.6 s to open again.
"""
import os
import time

from lib.cluster import CONTROL, main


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
