#!/usr/bin/python3
"""If two lost disks are restored from backups, and not left empty, the loss of saved windows is not marked or told.

Trigger: store 2 is down for a while, the job is killed, and the disks of stores 0 and 1 are lost. Both are started
on backups from before the job, as docs/stores.md#backing-up-and-restoring says. With CONTROL=1 on empty folders.
"""
import shutil

from lib_operator import CONTROL, Stores, descendants, kill_descendants, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    stores.record("earlier", 16, "earlier.lag")
    for index in range(2):
        shutil.copytree(stores.folder(index), f"backup{index}")
    before = descendants()
    laggard.start_job("a", ["--cluster", stores.file, "--run", "tide"], [program, 4, 100000, -1, 5])

    def saved():
        return len(laggard.saved_steps("tide", "--cluster", stores.file))

    early = wait_until(saved, 30, "saved steps")
    stores.stop(2)
    wait_until(lambda: saved() > early + 400, 30, "more saved steps")
    kill_descendants(spare=before)
    seen = saved()
    stores.stop(0, 1)
    stores.start(2)
    for index in range(2):
        stores.start(index, data=f"empty{index}" if CONTROL else f"backup{index}")
    wait_until(stores.level, 30, "three serving stores")
    problems = [store["problem"] for store in stores.listing("store").values() if store["problem"]]
    done = stores("close", "tide", "--out", "tide.lag", must=True)
    left = len(laggard.saved_steps("tide.lag"))
    return (
        left >= seen or "warning" in done.stderr,
        (
            f"expected the {seen} saved steps or a warning; there are "
            f"{left}, with warnings {done.stderr!r} and problems {problems}"
        ),
    )


main(case)
