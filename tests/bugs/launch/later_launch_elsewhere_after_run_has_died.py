#!/usr/bin/python3
"""After all three `laggard run` processes die, a later launch on other hosts is traced only as far as its rings hold.

Trigger: as in later_launch_after_run_has_died.py, but the launches have no rank on `run`'s host.
CONTROL=1 kills only the first of the three.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    job = site.start(f"LAGGARD_RING_BYTES=40000 exec $L run --out t.lag {site.reach_hosts()} -- "
                     "bash -c 'sh on n0 ./stepper 10 20; until [ -e go ]; do sleep 0.1; done;"
                     " sh on n0 ./stepper 1500 10'")
    need(until(Path("t.lag").exists, 30), "the first launch has no trace")
    send([job.pid] if CONTROL else site.roles("run"), signal.SIGKILL)
    time.sleep(4)
    Path("go").touch()
    until(Path("t.launch2.lag").exists, 70)
    saved = site.saved("t.launch2.lag")
    return saved == 1500, f"expected 1500 saved steps of the second launch; came {saved}"


main(scenario, hosts=1)
