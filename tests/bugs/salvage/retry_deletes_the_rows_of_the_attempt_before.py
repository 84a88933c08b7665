#!/usr/bin/python3
"""An attempt leaves all its rows on the stores, and a retry that is started by hand takes its name. Once the retry has
ended, the attempt's rows are gone.

Promise: a second job of the same name cannot displace a run's segments (CHANGELOG.md).
Trigger: the retry. With CONTROL=1 there is none.
Cause: aggregators and stores dropped segments by the run's name.
"""
import shutil
from pathlib import Path

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 50


def case(laggard):
    stores = Stores(laggard)
    attempt, job = Job(stores, "a"), Job(stores, "b")
    Path(attempt.file).write_text(Path(job.file).read_text())
    attempt.start_agents()
    attempt.start_ranks(STEPS, base_ms=9)
    attempt.await_ranks()
    wait_until(attempt.are_rows_on_stores, 40, "sealed rows")
    attempt.give_hosts_back()
    names = {path.name for index in range(3) for path in Path(stores.folder(index), "segments").iterdir()}
    if not CONTROL:
        job.start(STEPS)
        wait_until(lambda: job.aggregator.poll() is not None, 60, "the retry's end")
        wait_until(stores.level, 20, "three copies")
        stores.stop()  # An idle store sweeps only when it next wakes.
        stores.start_all()
        wait_until(stores.level, 20, "three serving stores")
    stores.stop()

    Path("rows").mkdir()
    for path in (Path(stores.folder(index), "segments", name) for index in range(3) for name in names):
        if path.exists():
            shutil.copy(path, "rows")
    done = laggard("close", "--rows", "rows", "--out", "attempt.lag")
    own = sum(of == {0: 9_000_000 + step, 1: 9_001_000 + step} for step, of in work_of(laggard, "attempt.lag").items())
    return own == STEPS, f"expected the attempt's {STEPS} steps; came {own}, and {done.stderr!r}"


main(case)
