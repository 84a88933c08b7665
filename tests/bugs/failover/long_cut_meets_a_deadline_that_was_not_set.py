#!/usr/bin/python3
"""All hosts with ranks and leaves are cut off for over 900 s. The steps before the cut become a gap, although no
deadline is set, no rank has ended, and every ring is nearly empty and has those rows.

Promise: without a deadline, a silent host's rows "are waited for while the rings last" (docs/cluster.md).

Trigger: the leaves are cut off with the ranks, while the root still hears most aggregators. In the control the leaves
stay with the root. To save time the aggregators' steady clock is put forward. With REAL_WAIT=1 the script waits
instead, with the same result.

Cause: a new leaf that had heard no agent said that its ranks wait for room, and the deadline holds for those.
"""
import os

from lib.cluster import CONTROL, SetUp, main

REAL_WAIT = os.environ.get("REAL_WAIT") == "1"
WAIT = 900 if REAL_WAIT else 0
HOSTS = ["h0", "h1"]
LATER = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && access(getenv("LATER"), F_OK) == 0) time->tv_sec += 900;
  return result;
}
"""


def test(lab):
    lab.cluster(aggregators=["a0", *(["a1", "a2"] if CONTROL else HOSTS), "a3", "a4"], flags=["--tile-ranks", 4])
    library = lab.compile("later.so", LATER, "-shared", "-fPIC")
    lab.stores()
    for index in range(5):
        lab.aggregator(index, [] if REAL_WAIT else ["env", f"LD_PRELOAD={library}", f"LATER={lab.folder}/later"])
    for host in HOSTS:
        lab.agent(host)
    lab.launch([(host, f"s:500:{2 * (WAIT + 38)}") for host in HOSTS for _ in range(4)], delay=2)
    lab.at(10)
    if lab.root() != 0:
        raise SetUp("the first aggregator is not the root")
    for host in HOSTS:
        lab.cut(host, None)
        lab.cut(None, host)
    lab.at(20)
    (lab.folder / "later").touch()
    lab.at(WAIT + 35)
    lab.heal()
    return lab.outcome("no gap")


main(test)
