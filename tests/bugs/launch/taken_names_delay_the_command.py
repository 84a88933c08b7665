#!/usr/bin/python3
"""`run --cluster --run NAME` holds the command back by about 14 ms for every earlier job of that name.

Trigger: a job array or a daily job has left NAME, NAME.2, ... NAME.1000. Here those are copies of one run's files.
With CONTROL=1 the job has another name.
"""
import time

from lib.stores import CONTROL, Stores, main, wait_until


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 8, "first.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    stores.multiply("tide", [f"tide.{number}" for number in range(2, 1001)])
    stores.start_all()
    began = time.time()
    done = laggard(
        "run",
        "--no-mpi",
        "--cluster",
        stores.file,
        "--run",
        "other" if CONTROL else "tide",
        "--",
        "date",
        "+%s.%N",
        must=True,
    )
    delay = float(done.stdout) - began
    return delay < 4, f"expected the command to start within 3 s; it started after {delay:.1f} s"


main(case)
