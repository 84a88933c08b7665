#!/usr/bin/python3
"""In ticks, nothing is saved for long after a short outage has healed, and ticks keep doubling, with 100 regions.

Trigger: a program in ticks that enters 100 regions in each, with the default rings. The aggregator starts 12 s
late. After that nothing fails.
CONTROL=1 starts the aggregator on time.
"""
import os
import re
import time

from lib.cluster import CONTROL, main, wait_for

WAIT = int(os.environ.get("WAIT", 25))


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.stores()
    lab.agent("h0")
    if CONTROL:
        lab.aggregator(0)
    lab.launch(
        [("h0", "n:5:80000")] * 2, {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": os.environ.get("MORE_REGIONS", "97")}
    )
    lab.at(12)
    if not CONTROL:
        lab.aggregator(0)
    since = time.monotonic()
    is_saving = wait_for(lambda: lab.settled() > 0, WAIT, 0.5)
    ticks = re.findall(r"ticks of (\d+) ms", lab.log("aggregator0"))
    return (
        is_saving,
        (
            f"expected saving within seconds; {'it began after' if is_saving else 'nothing was saved for'} "
            f"{time.monotonic() - since:.0f} s, with ticks of {', '.join(ticks)} ms"
        ),
    )


main(test)
