#!/usr/bin/python3
"""While two stores' disks hang, nothing is saved, but `status` and `runs` show no problem and exit 0.

Promises: `status` exits 1 if two stores cannot write, and a failing disk shows in `runs`.
Trigger: fdatasync does not return on two stores, as on a hard NFS mount whose server is gone. With CONTROL=1 it
    fails with EIO instead.
"""

import json

from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

DISK = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  while (!access("hangs", F_OK)) usleep(50000);
  return access("fails", F_OK) ? syscall(SYS_fdatasync, fd) : (errno = EIO, -1);
}
"""


def problems_of(stores):
    return [store["problem"] for store in stores.listing("store").values() if store["problem"]]


def case(laggard):
    stores, faulty = Stores(laggard, start=False), preloading(DISK)
    for index in range(3):
        stores.start(index, env=faulty if index < 2 else None)
    wait_until(stores.level, 20, "three serving stores")
    stores.start_job([laggard.build_program(), 4, 100000, -1, 5])
    wait_until(stores.saved, 30, "saved steps")
    open("fails" if CONTROL else "hangs", "w").close()
    # `status` may fail before the stores have noticed, for a moment in which the run has no root.
    wait_until(lambda: problems_of(stores) and stores("status", "--run", "tide").returncode, 40)
    status = stores("status", "--run", "tide", "--json")
    problems = problems_of(stores)
    print(open("a/run.txt").read())
    return status.returncode == 1 and bool(problems), (
        f"expected status 1 and a problem; came status {status.returncode}, "
        f"can_save {json.loads(status.stdout)['can_save']}, problems {problems}")


main(case)
