#!/usr/bin/python3
"""All three stores' disks hang while agents hand them their sealed rows. `runs` shows no problem, and `status` exits
with 0.

Promises: a disk that hangs shows in `runs` and `status` after 10 s (docs/stores.md), and `status` exits with 1 if two
stores cannot write (docs/cluster.md).
Trigger: the aggregator has died first, so only segments are written. With CONTROL=1 it lives, and its records hang.
Cause: `SegmentShelf::put` calls `Context::offload`, and `held_up_for` knows only of `Context::write`.
"""
import os

from lib.by_hand import Job
from lib.case import until
from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

DISK = r"""
#include <fcntl.h>
#include <unistd.h>
int fsync(int fd) {
  while (!access("hang", F_OK)) close(open("hung", O_CREAT | O_WRONLY, 0600)), usleep(100000);
  return 0;
}
int fdatasync(int fd) { return fsync(fd); }
"""


def case(laggard):
    stores, disk = Stores(laggard, start=False), preloading(DISK)
    for index in range(3):
        stores.start(index, env=disk)
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a")
    job.start(600)
    wait_until(stores.saved, 20, "saved steps")
    if not CONTROL:
        job.aggregator.kill()
        job.await_ranks()
    open("hang", "w").close()
    wait_until(lambda: os.path.exists("hung"), 20, "a write that hangs")

    until(lambda: stores("status").returncode == 1, 20, pause=1)
    status = stores("status").returncode
    problems = [store["problem"] for store in stores.listing("store").values()]
    return status == 1 and any(problems), f"expected status 1 and problems; came {status} and {problems}"


main(case)
