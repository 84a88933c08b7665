#!/usr/bin/python3
"""`status` says that a run can save, and `runs` shows no problem, while that run's log hangs on two stores.

It takes another run that saves meanwhile, as when one target of a parallel file system hangs and the others work.

Promises: a disk that hangs shows in `runs` and `status` after 10 s (docs/stores.md), and `status` exits with 1 if the
    run cannot save (docs/cluster.md).
Trigger: syncs of `tide.log` hang on stores 0 and 1, beside a second run. With CONTROL=1 there is no second run.
Cause: Context::held_up_for in src/store/context.h counts from the last write that ended, not from the start of the
    oldest that has not.
"""

import time

from lib.by_hand import Job
from lib.faults import preloading
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

HANGING_LOG = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "tide.log"))
    while (!access("hang", F_OK)) usleep(100000);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int) __attribute__((alias("fsync")));
"""


def case(laggard):
    stores, hanging = Stores(laggard, start=False), preloading(HANGING_LOG)
    for index in range(3):
        stores.start(index, env=hanging if index < 2 else None)
    wait_until(stores.level, 20, "three serving stores")
    jobs = [Job(stores, run, run) for run in (["tide"] if CONTROL else ["tide", "ebb"])]
    for job in jobs:
        job.start(100000, pause_us=20000)
    wait_until(stores.saved, 30, "saved steps")
    open("hang", "w").close()
    time.sleep(2)
    before = stores.saved()
    time.sleep(16)
    if stores.saved() != before:
        raise SetUpFailed("the run goes on saving")
    status = laggard("status", "--cluster", jobs[0].file)
    problems = [store["problem"] for store in stores.listing("store").values() if store["problem"]]
    print(status.stdout)
    return status.returncode == 1 and len(problems) == 2, (
        f"expected status 1 and two stores' problems; came {status.returncode} and {problems}")


main(case)
