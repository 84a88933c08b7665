#!/usr/bin/python3
"""`close` gives up on three sound stores whose disks take 2 s to sync.

Promise: `close` ends a killed run on live stores. A slow disk costs only time.
Trigger: a job is killed, and then each sync of the stores takes 2 s. With CONTROL=1 they stay fast.
"""

from lib.faults import preloading
from lib.stores import CONTROL, Stores, kill_descendants, main, wait_until

DISK = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  if (!access("slow", F_OK)) sleep(2);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int) __attribute__((alias("fsync")));
"""


def case(laggard):
    disk = preloading(DISK)
    stores = Stores(laggard, start=False)
    for index in range(3):
        stores.start(index, env=disk)
    wait_until(stores.level, 20, "three serving stores")
    stores.play(40)
    seen = wait_until(lambda: laggard.saved_steps("tide", "--cluster", stores.file), 20, "saved steps")
    kill_descendants(spare=[process.pid for process in stores.processes.values()])
    if not CONTROL:
        open("slow", "w").close()
    done = stores("close", "tide", "--out", "tide.lag", timeout=200)
    return (
        done.returncode == 0 and seen <= laggard.saved_steps("tide.lag"),
        f"expected the run's trace; came status {done.returncode} {done.stderr.strip()}",
    )


main(case)
