#!/usr/bin/python3
"""Reads of a sound file of kept rows fail for a moment in salvage. The steps become a gap for good, with status 0 and
no warning.

A soft NFS mount that times out and an evicted Lustre client both fail reads with EIO, and then work again. Here that
lasts 0.3 s, and begins after `close --rows` has checked the files. It ends the run on the stores with a gap whose
reason is `missing`, and a second `close` takes no more rows. `run` salvages alike, and then deletes the files and the
rings.

Promises: O3 (`close --rows` leaves the run open if rows are lacking), T3, T6.
Trigger: 0.3 s of EIO during salvage. CONTROL=1 leaves the reads alone.
Cause: a file was read anew for each block, a failed read came as zeros, and only the first reading could raise a
    doubt.
"""
import os
import signal
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.kept import library, saved_in
from lib.orders import gaps_in, launch

STEPS = 1500
# Reads of kept rows fail for 0.3 s, from the fortieth on.
HICCUP = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static _Atomic int reads;
static _Atomic double began;
ssize_t pread(int fd, void* to, size_t count, off_t offset) {
  char link[64], path[4096] = "";
  struct timespec t;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".rows/") && ++reads >= 40) {
    clock_gettime(CLOCK_MONOTONIC, &t);
    if (!began) began = t.tv_sec + t.tv_nsec / 1e9;
    if (t.tv_sec + t.tv_nsec / 1e9 < began + 0.3) return errno = EIO, -1;
  }
  return syscall(SYS_pread64, fd, to, count, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    ranks = launch(lab, [(host, f"s:20:200 t:midway g:on s:2:{STEPS - 200}") for host in ("h0", "h1")],
                   {"LAGGARD_WINDOWS": "steps"})
    if not wait_for(lambda: lab.settled() >= 128, 30):
        raise SetUp("nothing was saved")
    lab.cut()
    lab.kill("aggregator0")
    (lab.folder / "on").touch()
    for rank in ranks:
        rank.wait()
    for host in ("h0", "h1"):
        lab.signal(f"agent-{host}", signal.SIGTERM)
    for host in ("h0", "h1"):
        lab.roles[f"agent-{host}"].wait(20)
    lab.heal()
    lab.await_stores()
    close = [lab.laggard, "close", "run", "--cluster", lab.file, "--rows", lab.folder / "run.rows"]
    faults = {} if CONTROL else {"LD_PRELOAD": library(lab.folder, "hiccup", HICCUP)}
    first = subprocess.run(close, env={**os.environ, **faults}, capture_output=True, text=True, timeout=60)
    second = subprocess.run(close, capture_output=True, text=True, timeout=60)
    print(first.stdout, first.stderr, second.stdout, second.stderr)
    windows = lab.windows()
    return saved_in(windows) == STEPS, (f"expected {STEPS} steps after a second `close`; came {saved_in(windows)} "
                                        f"({gaps_in(windows)}), "
                                        f"and the first had status {first.returncode} and "
                                        f"{len(first.stderr.splitlines())} warnings")


main(test)
