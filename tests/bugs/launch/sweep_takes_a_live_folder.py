#!/usr/bin/python3
"""Another run sweeps a live job's ring folder while no supervisor holds it.

Trigger: the job's hosts are slow to start, so its ranks make the folder. The calendar then jumps by two hours,
which this script stands in for by setting the folder's time back, and another run starts on that host.
CONTROL=1 leaves the folder's time alone.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    job = site.start("COUNTS=count $L run --out t.lag --host-launcher 'sleep 4;' -- ./stepper 150 50")
    need(until(lambda: site.whole_steps("count", 1) > 5, 10), "the program did not start")
    if not CONTROL:
        site.must("touch -d '2 hours ago' /dev/shm/laggard-*")
    site.must("$L run --out other.lag -- ./stepper 3 10")
    job.wait(80)
    print(Path("said").read_text())
    saved = site.saved("t.lag")
    return saved == 150, f"expected 150 saved steps; came {saved}"


main(scenario)
