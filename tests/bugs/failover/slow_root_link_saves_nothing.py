#!/usr/bin/python3
"""A root whose link carries 20 Mbit/s never saves a block of 1.7 MB, nor anything after it, though the run needs
under 1 Mbit/s.

Trigger: the aggregators' host can send 20 Mbit/s (MBIT), as on a link that the application crowds. A block of 1.7
MB, about what the brief's run makes once a minute, takes 2 s to reach three stores. CONTROL=1 has 100 Mbit/s.
"""
import os
import subprocess
import time

from lib.cluster import CONTROL, main, wait_for


def test(lab):
    mbit = 100 if CONTROL else int(os.environ.get("MBIT", 20))
    lab.cluster(aggregators=["a0"] * int(os.environ.get("AGGREGATORS", 2)))
    lab.services()
    lab.throttle("a0", f"{mbit}mbit")
    subprocess.Popen(
        [
            lab.laggard,
            "simulate",
            "--pattern",
            "incompressible",
            "--ranks",
            "1024",
            "--steps",
            "128",
            "--cluster",
            lab.file,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    since = time.monotonic()
    has_ended = wait_for(lab.has_ended, 60, 1)
    print(lab.log("aggregator0")[-500:])
    return (
        has_ended,
        (
            f"expected two blocks of 1.7 MB saved over {mbit} Mbit/s in seconds; after"
            f" {time.monotonic() - since:.0f} s, {lab.settled()} of 128 steps are"
        ),
    )


main(test)
