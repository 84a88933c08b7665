#!/usr/bin/python3
"""`close` ends a run without the rows that its hosts sealed, if a second job was ever started under its name.

The second job is rightly not saved, but its agents leave segments on the stores. `close` takes those for the run's
own, finds them foreign, and ends the run for good at its last saved step. It exits with 0 and marks nothing.

Promises: once a host has been given back, no failure of an aggregator loses its rows, and a second job under a live
    run's name is not saved (docs/cluster.md). If the segments cover all ranks, `close` saves them (docs/stores.md).
Trigger: a second job with more steps is started under the live run's name. The aggregators are killed, the ranks
    finish, and the hosts of both jobs are given back. With CONTROL=1 the second job has another name.
Cause: of two copies of a rank, `close` fetched only one, or kept the one with more steps, whichever job it was of.
"""

import glob
import shutil

from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job, work_of

STEPS = 600


def case(laggard):
    stores = Stores(laggard)
    job, second = Job(stores, "a"), Job(stores, "b", run="other" if CONTROL else "tide")
    job.start(STEPS, pause_us=40000)
    wait_until(stores.saved, 30, "saved steps")
    second.start(STEPS + 100, base_ms=9, pause_us=1000)
    second.await_ranks()
    second.aggregator.kill()
    job.aggregator.kill()
    second.give_hosts_back()
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores():
        raise SetUpFailed("no rows were sealed")
    wait_until(lambda: not glob.glob("cluster?/segments/.*"), 10, "the third copies")
    copies = [f"--data={shutil.copytree(stores.folder(index), f'copy{index}')}" for index in range(3)]
    done = laggard("close", "tide", *copies, "--out", "folders.lag"), stores("close", "tide", "--out", "live.lag")
    own = [sum(work == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, work in work_of(laggard, trace).items())
           for trace in ("folders.lag", "live.lag")]
    return own == [STEPS] * 2, (f"expected {STEPS} steps of the first job from the folders and from the stores; came "
                                f"{own}, with statuses and warnings {[(one.returncode, one.stderr) for one in done]}")


main(case)
