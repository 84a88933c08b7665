#!/usr/bin/python3
"""A lost disk that turns up again makes reads of a finished run fail, if the third store had never heard of it.

Promises: B4 and B8; "If a lost disk turns up again, start its store on it. Its windows come back, or, if the run has
    gone on without them, stay in `runs/NAME.*.aside`" (docs/stores.md).
Trigger: store 2 is down while a job saves 400 steps. Stores 0 and 1 lose their disks, and all three start. The job,
    whose root was paused meanwhile, goes on after a gap, and ends. Then store 0 starts on its first folder.
    With CONTROL=1 store 2 is up for the job's first steps.
    If both old disks return, the later steps vanish, and a job that still runs saves nothing more.
Cause: Store::look_for_loss (src/store/store.cc) marks only the runs that a store has a replica of at that moment. A run
    that none knows is begun anew by its root, with the same first record and so the same origin, but without
    `may_lack_records` and `forked_after`. The old log then passes for the further one, and its mark is never reached.
"""

import os
import signal

from lib.stores import CONTROL, Stores, main, roles, wait_until


def case(laggard):
    program, stores = laggard.build_program(), Stores(laggard)
    if not CONTROL:
        stores.stop(2)
    job = stores.start_job([program, 4, 500, 400, 5])
    if CONTROL:
        wait_until(stores.saved, 30, "saved steps")
        stores.stop(2)
    wait_until(lambda: stores.saved() >= 392, 40, "saved steps")
    aggregators = roles("aggregator")
    for pid in aggregators:
        os.kill(pid, signal.SIGSTOP)
    stores.stop(0, 1)
    stores.start(2)
    stores.restore(0, 1, onto="empty")
    for pid in aggregators:
        os.kill(pid, signal.SIGCONT)
    open("a/go", "w").close()
    job.wait(80)
    before = wait_until(lambda: laggard.windows("tide", "--cluster", stores.file), 10, "the finished run")
    stores.stop(0)
    stores.start(0)
    wait_until(stores.level, 15)
    reads = [stores("windows", "tide", "--json") for _ in range(3)]
    failed = [read.stderr for read in reads if len(read.stdout.splitlines()) != len(before)]
    return not failed and stores.level(), (
        f"expected the {len(before)} windows that were read before; {len(failed)} of 3 reads failed {failed[:1]}\n"
        f"{stores('runs').stdout}")


main(case)
