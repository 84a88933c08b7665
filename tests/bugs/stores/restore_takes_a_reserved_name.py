#!/usr/bin/python3
"""One store restored from a backup takes the name that a live job has reserved, so none of that job is saved.

Trigger: documented steps. Back up store 0; remove the run `tide`; start a job under that name. While its script is
still preparing, store 0 is started on its backup. (For `tide.launch2` that time is all of the first launch.) With
CONTROL=1 the backup is made after the removal.
"""
import os

from lib.stores import PROGRAM, Stores, main, remove_run_that_a_backup_has, wait_until

STEPS = 12000
# The usual program, with 40 regions and steps of 1 ms.
SOURCE = PROGRAM.replace("      usleep(10000);\n      laggard_add", "      usleep(1000);\n      laggard_add").replace(
    "      laggard_step();",
    """for (char name[2] = "A"; *name < 'A' + 39; ++*name)
        laggard_add(laggard_region(name, LAGGARD_WORK), 300000000);
      laggard_step();""",
)


def case(laggard):
    stores = Stores(laggard)
    program = laggard.build_program(source=SOURCE)
    remove_run_that_a_backup_has(stores)
    script = f"touch preparing; until [ -e prepared ]; do sleep 0.1; done; {program} 4 {STEPS} -1 5"
    job = stores.start_job(["sh", "-c", script], block_steps=None)
    wait_until(lambda: os.path.exists("a/preparing"), 20, "the job's script")
    stores.stop(0)
    stores.start(0, data="backup")
    wait_until(stores.level, 20, "three serving stores")
    wait_until(lambda: "tide" in stores.listing("run") and stores.level(), 4)
    open("a/prepared", "w").close()
    job.wait(100)
    print(open("a/run.txt").read())
    saved = len(laggard.saved_steps("a/tide.lag"))
    return saved == STEPS, f"expected all {STEPS} steps in the trace; it has {saved}"


main(case)
