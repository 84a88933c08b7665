#!/usr/bin/python3
"""A store's reads hang, so that it can neither serve readers nor check its logs. `runs` and `status` show no problem.

Promise: a disk that hangs shows in `runs` and `status` after 10 s (docs/stores.md).
Trigger: each read of a log on store 0 hangs. With CONTROL=1 none does, and no problem may be shown.
Cause: a store timed only its writes.
"""
import os

from lib.case import until
from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

DISK = r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  while (!access("hang", F_OK)) close(open("hung", O_CREAT | O_WRONLY, 0600)), usleep(100000);
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def case(laggard):
    stores = Stores(laggard, start=False)
    for index in range(3):
        stores.start(index, env=None if index else preloading(DISK))
    wait_until(stores.level, 20, "three serving stores")
    stores.record("tide", 16, "tide.lag")
    if not CONTROL:
        open("hang", "w").close()
        wait_until(lambda: os.path.exists("hung"), 40, "a read that hangs")
    is_told = bool(until(lambda: "a read has hung" in stores("status").stdout, 25, pause=1))
    status = stores("status")
    return is_told != CONTROL and status.returncode == 0, f"expected status 0 and the truth; came {status.stdout!r}"


main(case)
