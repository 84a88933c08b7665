#!/usr/bin/python3
"""If all three stores start together, a backup brings a removed run back under a name that a live job has reserved.

Trigger: back up store 0; remove the run `tide`; start a job under that name. While its script is still preparing, all
stores restart, store 0 on its backup. With CONTROL=1 the backup is made after the removal.

The opposite must hold too. Once the job has saved steps, stores 1 and 2 are restored to when they had only its
reservation, and store 0 must not give up the one copy.
"""
import os
import shutil

from lib.stores import Stores, main, remove_run_that_a_backup_has, wait_until


def restart(stores, folders):
    stores.stop()
    for index, folder in enumerate(folders):
        stores.start(index, data=folder)
    wait_until(stores.level, 20)


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    remove_run_that_a_backup_has(stores)
    script = f"touch preparing; until [ -e prepared ]; do sleep 0.1; done; {program} 4 200 -1 5"
    job = stores.start_job(["sh", "-c", script])
    wait_until(lambda: os.path.exists("a/preparing"), 20, "the job's script")
    restart(stores, ["backup", None, None])
    for index in (1, 2):
        shutil.copytree(stores.folder(index), f"reserved{index}")
    open("a/prepared", "w").close()
    job.wait(100)
    print(open("a/run.txt").read())
    wait_until(stores.level, 20)
    saved = stores.saved()
    restart(stores, ["backup", "reserved1", "reserved2"])
    left = stores.saved()
    return saved == left == 200, f"expected the job's 200 steps on the stores; came {saved}, and {left} in the end"


main(case)
