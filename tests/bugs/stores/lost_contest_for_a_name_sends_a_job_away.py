#!/usr/bin/python3
"""A job that loses a slow contest for its name is not saved on the long-lived stores, though two of them answer.

Promise: if the name is taken, the run gets another (docs/running.md).
Trigger: one store is paused, two jobs ask for one name together, and the other stores take 2.1 s to sync that name.
    With CONTROL=1 each job has a name of its own.
Cause: after 3 s, a job took the answer that a name is taken for no answer.
"""
# cores: own
import signal

from lib.arrays import saves_array
from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

DISK = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(int fd) {
  static int has_lingered;
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/tide.state") && !has_lingered++) usleep(2100000);
}
int fdatasync(int fd) { return linger(fd), syscall(SYS_fdatasync, fd); }
int fsync(int fd) { return linger(fd), syscall(SYS_fsync, fd); }
"""


def case(laggard):
    stores, slow = Stores(laggard, start=False), preloading(DISK)
    for index in range(3):
        stores.start(index, env=slow)
    wait_until(stores.level, 30, "three serving stores")
    stores.processes[2].send_signal(signal.SIGSTOP)
    return saves_array(laggard, stores, ["tide", "surge" if CONTROL else "tide"])


main(case)
