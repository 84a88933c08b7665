#!/usr/bin/python3
"""One unreadable sector in an old run's state file is never mended, and keeps all three stores from serving after a
restart.

Trigger: on store 0, reads of one sector of runs/old.state fail with EIO until it is written, as on a real disk. The
store runs so for several scrubs; then all three restart, as after a power cut. With CONTROL=1 the sector reads as
zeros instead.
"""
import os
import subprocess
import time

from lib_operator import CONTROL, SetUpFailed, Stores, main, wait_until

# While the file `bad` exists, the first 512 bytes of store 0's old.state cannot be read. Writing them removes `bad`.
DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd, off_t offset) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return offset < 512 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "cluster0/runs/old.state") &&
         !access("bad", F_OK);
}
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  if (is_bad(fd, offset)) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pwrite(int fd, const void* from, size_t count, off_t offset) {
  if (is_bad(fd, offset)) unlink("bad");
  return syscall(SYS_pwrite64, fd, from, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def case(laggard):
    open("disk.c", "w").write(DISK)
    if subprocess.run(["cc", "-shared", "-fPIC", "disk.c", "-o", "disk.so"]).returncode:
        raise SetUpFailed("cc failed")
    stores = Stores(laggard, start=False)

    def start():
        for index in range(3):
            stores.start(
                index, "--scrub-pause-seconds", 1, env={**os.environ, "LD_PRELOAD": os.path.abspath("disk.so")}
            )

    start()
    stores.record("old", 40, "old.lag")
    wait_until(stores.level, 20, "three copies")
    if CONTROL:
        with open("cluster0/runs/old.state", "r+b") as state:
            state.write(bytes(512))
    else:
        open("bad", "w").close()
    time.sleep(6)
    print(stores("runs").stdout)
    stores.stop()
    start()
    wait_until(stores.level, 20)
    print(stores("runs").stdout)
    states = stores.states()
    return states.count("serving") >= 2, f"expected at least two serving stores within 20 s; came {states}"


main(case)
