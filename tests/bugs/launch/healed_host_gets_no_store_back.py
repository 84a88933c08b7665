#!/usr/bin/python3
"""After a cut has healed in a job of three hosts, two stores stay on one host for good. A known issue.

Both copies of a window can then lie on that host, and its loss stops all saving.

Promises: L17 (the stores take different hosts if they can), and with it B4 and L6.
Trigger: one of three hosts is cut off until its store has moved. CONTROL=1 cuts nothing.
Cause: a store moved only if it was silent, so nothing parted two stores again.
"""
import json
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, until
from lib.orders import start_job


def hosts_of_stores():
    try:
        return [address.split(":")[0] for address in json.loads(Path("work/cluster.json").read_text())["stores"]]
    except (OSError, ValueError):
        return []


def scenario(site):
    start_job(site, [(host, "r:2 s:100:1000") for host in ("head", "n0", "n1")])
    need(until(lambda: len(set(hosts_of_stores())) == 3, 30), "the stores did not take three hosts")
    time.sleep(8)
    if not CONTROL:
        site.must("ip link set n1 down")
        need(until(lambda: len(set(hosts_of_stores())) == 2, 60), "the store did not move")
        site.must("ip link set n1 up")
    is_apart = until(lambda: len(set(hosts_of_stores())) == 3, 60)
    return is_apart, f"expected stores on three hosts a minute after the cut has healed; came {hosts_of_stores()}"


main(scenario, hosts=2)
