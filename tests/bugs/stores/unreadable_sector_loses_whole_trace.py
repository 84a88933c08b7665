#!/usr/bin/python3
"""One unreadable sector in a trace file makes every reader refuse the whole trace, if a block's header lies in it.

Trigger: reads that touch 512 bytes at the header of a block in the middle fail with EIO, as a disk reports a bad
sector. With CONTROL=1 the same sector reads as zeros.
"""
from lib.faults import preloading, spoil_sector
from lib.stores import CONTROL, main, records_of

DISK = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  char link[64], path[4096] = "";
  off_t bad = atoll(getenv("BAD_SECTOR"));
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/tide.lag") && offset < bad + 512) {
    if (offset >= bad) return errno = EIO, -1;
    if (offset + count > bad) count = bad - offset;
  }
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def case(laggard):
    laggard("simulate", "--ranks", 64, "--steps", 1280, "--out", "tide.lag", must=True)
    records = records_of("tide.lag")
    sector = records[len(records) // 2][0] // 512 * 512
    env = None if CONTROL else preloading(DISK, BAD_SECTOR=str(sector))
    if CONTROL:
        spoil_sector("tide.lag", sector, reads_as_zeros=True)
    for words in (["verify"], ["report"], ["slowest", "--steps", "0"]):
        done = laggard(words[0], "tide.lag", *words[1:], env=env)
        print(words, done.returncode, (done.stdout + done.stderr)[:300])
    saved = laggard("windows", "tide.lag", "--json", env=env).stdout.count('"saved"')
    return saved >= 1280 - 128, f"expected all but two blocks of 1,280 steps to be read; came {saved} steps"


main(case)
