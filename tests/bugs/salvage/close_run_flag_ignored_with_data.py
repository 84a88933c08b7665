#!/usr/bin/python3
"""`close --run NAME --data ...` ignores the name: it writes another run's trace with status 0, or asks for a name.

Trigger: folders that hold only the run `old`; `close --run new --data ... --out new.lag`. With several runs in the
folders, a right --run is refused with "name one of the runs". CONTROL=1 gives the name without --run.
"""
import os

from lib.stores import CONTROL, Stores, main


def case(laggard):
    stores = Stores(laggard)
    stores.record("old", 16, "old.lag")
    stores.stop()
    done = laggard(
        "close",
        *(["new"] if CONTROL else ["--run", "new"]),
        "--data",
        "cluster0",
        "--data",
        "cluster1",
        "--data",
        "cluster2",
        "--out",
        "new.lag",
    )
    said = " ".join((done.stdout + done.stderr).split())
    return not os.path.exists("new.lag"), f"expected a refusal; came status {done.returncode}: {said}"


main(case)
