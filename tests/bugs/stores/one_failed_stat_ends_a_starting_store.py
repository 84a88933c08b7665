#!/usr/bin/python3
"""A store exits at its start if one `stat` of one run's file fails. After a restart of all three, none then serves.

Promise: if a state file, the roster or a log cannot be read at a start, the store tries for 5 s (docs/stores.md).
Trigger: all three stores are restarted, and store 2's first `stat` of a log fails with EIO. With CONTROL=1 it works.
Cause: Folder::size and Folder::list in src/store/disk.cc throw Error, and src/cli/store.cc retries only a DiskFault.
"""

from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

FAILING_ONCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
int stat(const char* path, struct stat* facts) {
  static int calls;
  if (strstr(path, "tide.log") && ++calls == 1) return errno = EIO, -1;
  return fstatat(AT_FDCWD, path, facts, 0);
}
"""


def case(laggard):
    stores = Stores(laggard)
    stores.record("tide", 80, "tide.lag")
    wait_until(stores.level, 20, "three copies")
    stores.stop()
    for index in range(3):
        stores.start(index, env=preloading(FAILING_ONCE) if index == 2 and not CONTROL else None)
    right = wait_until(stores.level, 15)
    print(open("cluster2.txt").read())
    return bool(right), f"expected three serving stores; came {stores.states()}"


main(case)
