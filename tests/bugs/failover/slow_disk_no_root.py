#!/usr/bin/python3
"""After the root's host is lost, no root is ever elected if one of the two stores left takes 0.3 s to sync. Nothing
is saved again.

Trigger: three aggregators, ordinary links. One store's disk is busy, so that a sync takes 0.3 s (SYNC_MS). Then the
host with the root and another store is lost. CONTROL=1 leaves the disk quick; CONTROL=1 SYNC_MS=300 keeps it slow
but leaves one candidate, which wins.
"""
import os
import time

from lib.cluster import CONTROL, SetUp, main, wait_for

BUSY_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay(void) { if (access(getenv("SLOW_WHILE"), F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_MS"))); }
int fsync(int file) { delay(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { delay(); return syscall(SYS_fdatasync, file); }
"""


def test(lab):
    sync_ms = os.environ.get("SYNC_MS", "0" if CONTROL else "300")
    count = 2 if CONTROL and sync_ms != "0" else int(os.environ.get("AGGREGATORS", 3))
    lab.cluster(stores=["a0", "s1", "s2"], aggregators=[f"a{i}" for i in range(count)], flags=["--block-steps", 16])
    busy = lab.folder / "busy"
    lab.store(0)
    lab.store(
        1,
        env={
            "LD_PRELOAD": str(lab.compile("busy.so", BUSY_DISK, "-shared", "-fPIC")),
            "SLOW_WHILE": str(busy),
            "SLOW_MS": sync_ms,
        },
    )
    lab.store(2)
    lab.await_stores()
    for i in range(count):
        lab.aggregator(i)
    lab.agent("h0")
    lab.launch([("h0", "s:100:900")] * 2)
    lab.at(3)
    busy.touch()
    lab.at(6)
    if lab.root() != 0 or lab.settled() == 0:
        raise SetUp("the run did not begin as planned")
    lab.kill("aggregator0")
    lab.kill("store0")
    before, since = lab.settled(), time.monotonic()
    resumed = wait_for(lambda: lab.settled() > before + 16, 45, 0.5)
    took = time.monotonic() - since
    serving = sum(line.get("state") == "serving" for line in lab.lines("runs"))
    return resumed and took < 15, (
        f"expected saving to resume within seconds, with {serving} stores serving and syncs of {sync_ms} ms on one; "
        + (f"it did after {took:.1f} s" if resumed else f"nothing was saved for {took:.0f} s")
    )


main(test)
