#!/usr/bin/python3
"""`close` ends a run for good without the rows that its hosts sealed on the stores, if fetching them stalls for 2 s.

It exits with 0 and warns of nothing, and the trace has no gap and no mark. A second `close`, on the stores or from
their folders, no longer looks at the segments, though all three stores still hold them.

Promises: `close` first saves segments that cover all ranks, and a slow link or disk only makes reading take longer
    (docs/stores.md). A slow disk costs no row (docs/spec/segments.md). No window is lost silently (the brief).
Trigger: the aggregator is killed, the ranks finish and their hosts are given back. Each store's first read of a
    segment then takes 3 s, as on a busy shared file system. With CONTROL=1 it takes 1 s.
Cause: fetch_segments passed over a store that was silent for 2 s, and `close` took that for a run without segments.
"""

from lib.faults import preloading
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until
from lib.by_hand import Job

STEPS = 600
DISK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int reads;
ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/segments/") && !reads++) sleep(atoi(getenv("STALL")));
  return syscall(SYS_pread64, fd, bytes, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def case(laggard):
    stores, slow = Stores(laggard, start=False), preloading(DISK, STALL="1" if CONTROL else "3")
    for index in range(3):
        stores.start(index, env=slow)
    wait_until(stores.level, 20, "three serving stores")
    job = Job(stores, "a")
    job.start(STEPS)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    job.await_ranks()
    job.give_hosts_back()
    if not job.are_rows_on_stores() or stores.saved() == STEPS:
        raise SetUpFailed("no rows were sealed")
    first = stores("close", "tide")
    print(first.returncode, first.stdout, first.stderr)
    stores("close", "tide", "--out", "tide.lag", must=True)
    saved = len(laggard.saved_steps("tide.lag"))
    return saved == STEPS == stores.saved(), (
        f"expected {STEPS} saved steps; came {saved} after two closes, of which the first exited with "
        f"{first.returncode} and warned {first.stderr!r}")


main(case)
