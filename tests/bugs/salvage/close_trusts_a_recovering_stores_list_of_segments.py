#!/usr/bin/python3
"""`close` ends a run for good without its sealed rows, on the word of a store that has not yet copied its segments.

It exits with 0 and no warning, though a store that is only down has them all.

Promises: `close` saves the segments if they cover all ranks, and a store that is `recovering` serves only runs that
    have ended (docs/stores.md).
Trigger: hosts seal their rows while store 2's disk is full. Store 0 loses its disk, and store 1, which reads slowly, is
    killed before store 0 has the segments again. With CONTROL=1 it is killed afterwards.
Cause: a store listed its segments before it had copied its peers', and any two lists counted as whole.
"""

from lib.by_hand import Job
from lib.faults import preloading
from lib.stores import CONTROL, SetUpFailed, Stores, fill_disk, main, wait_until

STEPS = 400
SLOW_SEGMENTS = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "segments/tide@")) sleep(4);
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def case(laggard):
    stores = Stores(laggard, start=False)
    for index in range(3):
        stores.start(index, env=preloading(SLOW_SEGMENTS) if index == 1 else None)
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    fill_disk(stores.processes[2].pid)
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores():
        raise SetUpFailed("the rows are not on two stores")
    fill_disk(stores.processes[2].pid, full=False)
    stores.stop(0)
    stores.start(0, data="empty")
    wait_until(stores.level if CONTROL else lambda: stores.listing("store")[0]["bytes"], 30, "store 0's copy")
    stores.processes[1].kill()
    stores.processes[1].wait()
    print(stores("close", "tide"))
    stores.start(1)
    wait_until(stores.level, 30, "three serving stores")
    stores("close", "tide", must=True)
    return stores.saved() == STEPS, f"expected {STEPS} saved steps once all stores are back; came {stores.saved()}"


main(case)
