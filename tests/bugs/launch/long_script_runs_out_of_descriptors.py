#!/usr/bin/python3
"""Each launch of a script costs the supervisor 11 descriptors for good; past the limit, launches get no trace.

Trigger: a sweep of 110 short launches, one after another, after `ulimit -n 1024`. The first 90 are traced. With a
hard limit of 4,096 it would be about 370. `run` names only the first lost launch, blames the ports, waits 42 s,
deletes WORK, and leaves the lost launches' rings in /dev/shm.
CONTROL=1 sets a limit of 4,096.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need

LAUNCHES = 110


def scenario(site):
    status, said = site.sh(
        (
            f"ulimit -n {4096 if CONTROL else 1024}; $L run --out t.lag -- "
            f"bash -c 'for i in $(seq {LAUNCHES}); do ./stepper 10 20; done'"
        ),
        timeout=120,
    )
    need(status == 0, said)
    whole = sum(site.saved(path) == 10 for path in Path().glob("t*.lag"))
    named = sum("no trace" in line for line in said.splitlines())
    return whole == LAUNCHES, f"expected {LAUNCHES} traces; came {whole}, and `run` named {named} launches as untraced"


main(scenario)
