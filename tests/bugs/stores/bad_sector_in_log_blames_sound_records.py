#!/usr/bin/python3
"""One unreadable sector in a store's log is told as hundreds of damaged and repaired records, all of them sound.

Trigger: on store 0, one sector near the end of a log of 200 records fails with EIO until it is written. With
CONTROL=1 it reads as zeros instead.
"""
import os
import subprocess
import time

from lib_operator import CONTROL, SetUpFailed, Stores, main, records_of, wait_until

# The link `bad` names the offset of the sector. Writing there removes the link.
DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd, off_t offset, size_t count) {
  char link[64], path[4096] = "", bad[32] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "cluster0/runs/old.log") &&
         readlink("bad", bad, sizeof bad - 1) > 0 && offset < atoll(bad) + 512 && offset + count > atoll(bad);
}
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  if (is_bad(fd, offset, count)) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pwrite(int fd, const void* from, size_t count, off_t offset) {
  if (is_bad(fd, offset, count)) unlink("bad");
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
    for index in range(3):
        stores.start(index, "--scrub-pause-seconds", 1, env={**os.environ, "LD_PRELOAD": os.path.abspath("disk.so")})
    stores.record("old", 1600, "old.lag")
    wait_until(stores.level, 20, "three copies")
    sector = (records_of("old.lag")[-5][0] // 512 + 2) * 512
    if CONTROL:
        with open("cluster0/runs/old.log", "r+b") as log:
            log.seek(sector)
            log.write(bytes(512))
    else:
        os.symlink(str(sector), "bad")
    wait_until(lambda: stores.listing("store")[0]["repaired_records"] and not os.path.islink("bad"), 50, "the repair")
    time.sleep(2)
    print(stores("runs").stdout)
    repaired = stores.listing("store")[0]["repaired_records"]
    return repaired <= 2, f"expected one or two repaired records; came {repaired}"


main(case)
