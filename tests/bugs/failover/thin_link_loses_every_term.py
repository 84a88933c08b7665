#!/usr/bin/python3
"""On a link of 2 Mbit/s no root lasts until a block is saved, though the link carries two copies of it in 14 s.

Trigger: that script's block of 1.7 MB, with four aggregators on a host that can send 2 Mbit/s (MBIT).
CONTROL=1 has 20 Mbit/s.
"""
import os
import subprocess

from lib.cluster import CONTROL, main, wait_for


def test(lab):
    mbit = 20 if CONTROL else os.environ.get("MBIT", 2)
    count = int(os.environ.get("AGGREGATORS", 4))
    lab.cluster(aggregators=["a0"] * count)
    lab.services()
    queue = os.environ.get("QUEUE", "burst 64k latency 50ms")
    lab.throttle("a0", f"{mbit}mbit", queue)
    words = "simulate --pattern incompressible --ranks 1024 --steps 64 --cluster".split()
    subprocess.Popen([lab.laggard, *words, lab.file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    is_saved = wait_for(lambda: lab.settled() > 0, 80, 1)
    terms = sum(lab.log(f"aggregator{i}").count("now the root") for i in range(count))
    return is_saved, f"expected one block saved within 80 s; {lab.settled()} steps are, after {terms} terms"


main(test)
