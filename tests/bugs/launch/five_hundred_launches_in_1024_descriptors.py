#!/usr/bin/python3
"""A script of 500 quick launches under `ulimit -n 1024` must get 500 whole traces.

Trigger: the launches come faster than their roles can start, and each must give back what it has held.
CONTROL=1 starts 50.
"""
# cores: own
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

LAUNCHES = 50 if CONTROL else 500


def scenario(site):
    script = f"seq {LAUNCHES} | xargs -P4 -I@ ./stepper 3 5"
    status, said = site.sh(f"ulimit -n 1024; $L run --out t.lag -- sh -c '{script}'")
    print(said)
    need(status == 0, "`run` failed")
    until(lambda: not site.roles("run", "host"), 300)
    whole = sum(site.saved(path) == 3 for path in Path().glob("t*.lag"))
    return whole == LAUNCHES, f"expected {LAUNCHES} whole traces; came {whole}"


main(scenario)
