#!/usr/bin/python3
"""If two lost disks are restored from backups, and not left empty, the loss of saved windows is not marked or told.

Trigger: store 2 lags (its disk is full), the job is killed, and the disks of stores 0 and 1 are lost. Both are
started on backups from before the job, as docs/stores.md#backing-up-and-restoring says. With CONTROL=1 on empty
folders.
"""
from lib.stores import Stores, fill_disk, kill_job_that_store_2_missed, main, restore_two_and_close


def case(laggard):
    stores = Stores(laggard)
    stores.record("earlier", 16, "earlier.lag")
    stores.back_up(0, 1)
    seen = kill_job_that_store_2_missed(stores, lambda: fill_disk(stores.processes[2].pid))
    stores.stop(0, 1)
    fill_disk(stores.processes[2].pid, False)
    return restore_two_and_close(stores, seen)


main(case)
