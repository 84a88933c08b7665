#!/usr/bin/python3
"""A `close` that is interrupted leaves its copies of all rows and logs, or a draft of the trace, beside --out.

Trigger: a signal reaches `close` while the disk holds up the sync of its trace. With CONTROL=1 it is let finish.
"""
import os
import signal
import subprocess
from fnmatch import fnmatch

from lib.case import SOURCE
from lib.faults import preloading
from lib.stores import CONTROL, descendants, main, wait_until

DISK = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/out/laggard-draft-")) {
    close(creat("held", 0600));
    while (!access("held", F_OK)) usleep(10000);
  }
  return syscall(SYS_fsync, fd);
}
int fdatasync(int) __attribute__((alias("fsync")));
"""


def case(laggard):
    subprocess.run(["tar", "-xzf", f"{SOURCE}/tests/golden/kept-rows-v3.tar.gz", "--no-same-owner"], check=True)
    disk, rows, wrong = preloading(DISK), ("--rows", "rows"), []
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Or `close` might inherit that it is ignored.
    # Only a file that never had a name could be sure to go after SIGKILL.
    for flags, number, litter in ((rows, signal.SIGINT, "*"), (rows, signal.SIGTERM, "*"), ((), signal.SIGINT, "*"),
                                  (rows, signal.SIGKILL, "*.work-*")):
        os.mkdir("out")
        close = laggard.start("close", "tide", "--data", "store0", "--data", "store1", *flags, "--out", "out/t.lag",
                              log="close.txt", env=disk)
        wait_until(lambda: os.path.exists("held"), 60, "the draft")
        if not CONTROL:
            close.send_signal(number)
            close.wait()
        os.remove("held")
        status = close.wait()
        wait_until(lambda: not descendants(), 30, "its helpers to go")
        left = [name for name in os.listdir("out") if fnmatch(name, litter) and name != "t.lag"]
        if left or status != (0 if CONTROL else -number):
            wrong.append((number.name, status, left))
        os.rename("out", f"out{len(os.listdir())}")
    return not wrong, f"expected nothing beside the trace; came {wrong or 'nothing'}"


main(case)
