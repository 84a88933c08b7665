#!/usr/bin/python3
"""An attempt that reached no store has left its rows in `RUN.rows`. The retry's aggregator dies, and all its rows are
sealed on the stores. `close --rows RUN.rows` says that it has saved the kept rows, ends the run after its saved steps,
and so has the stores delete the segments.

Promises: `close --rows` refuses the rows of another run of the name (docs/stores.md), and no failure of an aggregator
loses sealed rows (docs/cluster.md).
Trigger: the folder has the first attempt's files. With CONTROL=1 they are removed first.
Cause: given rows that have every rank's end keep `add_from_stores` from fetching anything, and count as covering all
ranks even if the log's opening shows them to be strangers.
"""
import glob
import os

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 500


def case(laggard):
    stores = Stores(laggard, start=False)
    job = Job(stores, "a")
    job.start_agents()
    job.start_ranks(100, base_ms=5, pause_us=1000)
    job.await_ranks()
    job.give_hosts_back()
    if len(kept := glob.glob("a/tide.rows/*")) != 2:
        raise SetUpFailed("the first attempt kept no rows")
    for path in glob.glob("a/h?/*") + kept * CONTROL:
        os.remove(path)

    stores.start_all()
    job.start(STEPS, base_ms=9)
    wait_until(stores.saved, 20, "saved steps")
    job.aggregator.kill()
    job.await_ranks()
    wait_until(job.are_rows_on_stores, 30, "sealed rows")
    job.give_hosts_back()

    done = laggard("close", "tide", "--cluster", job.file, "--rows", "a/tide.rows", "--out", "first.lag")
    stores("close", "tide", "--out", "tide.lag", must=True)
    own = [step for step, work in work_of(laggard, "tide.lag").items() if work[0] == 9_000_000 + step]
    return len(own) == STEPS, (
        f"expected {STEPS} steps from a later `close` without rows; came {len(own)}. The first had status "
        f"{done.returncode}, and said {done.stdout + done.stderr!r}")


main(case)
