#!/usr/bin/python3
"""A script that starts launches faster than eight a second loses all that have no roles 42 s after its end.

Trigger: a task farm, with no fault: 500 short runs, four at a time, under one `run`. About 150 get no trace. `run`
blames a lack of ports, though none is short, and their rings and WORK are deleted, so nothing can be completed.
CONTROL=1 starts 100.
"""
# cores: own
import resource
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

LAUNCHES = 100 if CONTROL else 500


def scenario(site):
    need(resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= 8192, "too few descriptors")
    status, said = site.sh(f"$L run --out t.lag -- bash -c 'seq {LAUNCHES} | xargs -P4 -I@ ./stepper 3 5'")
    need(status == 0, said)
    until(lambda: not site.roles("run", "host"), 60)
    traces, rows = len(list(Path().glob("t*.lag"))), len(list(Path().glob("*.rows")))
    return (
        traces + rows >= LAUNCHES,
        f"expected {LAUNCHES} traces, or their kept rows; came {traces} traces and {rows} folders of rows",
    )


main(scenario)
