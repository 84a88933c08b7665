#!/usr/bin/python3
"""The three stores start while their disks are still away, as after a power cut. Files open, but reads and writes fail
for 8 s. The stores then serve with no run and no word of a loss, and the next job of that name writes over its log.

Promises: a saved window stays readable forever, also after all stores lose power (docs/spec/promises.md), a taken name
becomes NAME.2 (docs/running.md), and `runs` tells of two lost disks (docs/stores.md).
Trigger: the errors outlast the 5 s for which a store tries. With CONTROL=1 they last 1 s.
Cause: after that time a store loads whatever it cannot read as empty, never looks again, and tells no peer of a loss.
"""
import os
import time

from lib.by_hand import work_of
from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 200
DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  char first;
  if (!access("away", F_OK) && syscall(SYS_pread64, fd, &first, 1, 0) == 1 && first == 'L' && count > 0)
    return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pwrite(int fd, const void* from, size_t count, off_t offset) {
  return access("away", F_OK) ? syscall(SYS_pwrite64, fd, from, count, offset) : (errno = EIO, -1);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def case(laggard):
    stores, program, disk = Stores(laggard), laggard.build_program(), preloading(DISK)

    def record(folder, base_ms):
        flags = ["--cluster", stores.file, "--run", "tide"]
        laggard.start_job(folder, flags, [program, 2, STEPS, -1, base_ms]).wait(30)

    record("first", 5)
    wait_until(lambda: stores.saved() == STEPS and stores.level(), 20, "three copies")
    stores.stop()

    open("away", "w").close()
    for index in range(3):
        stores.start(index, env=disk)
    wait_until(lambda: all("retrying" in open(f"cluster{index}.txt").read() for index in range(3)), 20, "read errors")
    time.sleep(1 if CONTROL else 8)
    os.remove("away")
    wait_until(stores.level, 20, "three serving stores")
    listed = list(stores.listing("run"))

    record("second", 9)
    stores.stop()
    stores.start_all()
    own = [step for step, work in work_of(laggard, "tide", "--cluster", stores.file).items() if work[0] < 6_000_000]
    return len(own) == STEPS, f"expected the first run's {STEPS} steps; came {len(own)}. `runs` had listed {listed}"


main(case)
