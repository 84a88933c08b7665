#!/usr/bin/python3
"""A job does not follow stores that are replaced between its launches, or before the first has begun.

The next launch saves nothing, so it is traced only as far as its rings hold. `run` says that two stores "do not
answer, or lost their disks", though all three serve.

Promises: the job follows stores that are replaced (docs/running.md); runs go on meanwhile (docs/stores.md).
Trigger: between two launches the three stores are replaced one after another, and the cluster file is brought up to
    date. With CONTROL=1 store 2 is not replaced. Two replacements are enough if store 2 is down by then.
Cause: only a running launch's watchers asked where the stores were, and `run` read the cluster file once.
"""

from lib.replacing import replace_between_launches
from lib.stores import CONTROL, main

main(lambda laggard: replace_between_launches(laggard, 2 if CONTROL else 3))
