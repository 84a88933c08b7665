#!/usr/bin/python3
"""`close` marks an absent host's steps as a gap, and is killed before it has saved the run's end. That host's rows then
come, but no trace gets them, and the other host's segment is deleted.

Promise: rows that come after a `close` can still go into a file (docs/stores.md#closing-a-run-that-was-killed).
Trigger: the stores' disks hold the end up until `close` and they are killed. With CONTROL=1 `close` finishes. The run
    is then ended by another `close`, by one with `--rows`, or by its aggregator.
Cause: only the end said that rows were lacking, and whoever ended the run later lacked none of the steps after the gap.
"""
import os
import shutil

from lib.by_hand import Job, work_of
from lib.faults import preloading
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = 60
DISK = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int fd, const void* from, size_t count, off_t offset) {
  while (count > 7 && !memcmp(from, "LAGREC", 6) && ((const char*)from)[7] && !access("holds", F_OK))
    close(creat("held", 0600)), usleep(100000);
  return syscall(SYS_pwrite64, fd, from, count, offset);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def start(stores):
    disk = preloading(DISK)
    for index in range(3):
        stores.start(index, env=disk)
    wait_until(stores.level, 30, "three serving stores")


def interrupt_close(laggard, stores, run):
    open("holds", "w").close()
    close = laggard.start("close", run, "--cluster", stores.file, log=f"{run}/close.txt")
    wait_until(lambda: os.path.exists("held"), 60, "the end")
    for process in (close, *stores.processes.values()):
        process.kill()
        process.wait()
    os.remove("holds"), os.remove("held")
    start(stores)


def true_steps(laggard, stores, run):
    job = Job(stores, run, run)
    job.start(STEPS, pause_us=100000)
    wait_until(lambda: stores.saved(run), 30, "saved steps")
    job.aggregator.kill(), job.agents[1].kill()
    job.await_ranks()
    job.give_hosts_back()
    stores("close", run, must=True) if CONTROL else interrupt_close(laggard, stores, run)
    if run == "aggregator":
        job.start_aggregator()
    job.start_agents()
    wait_until(lambda: "is on two stores" in open(f"{run}/agent1.txt").read() or job.agents[1].poll() is not None,
               60, "the late host's rows")
    if run == "aggregator":
        job.aggregator.wait(60)
    rows = ("--rows", shutil.copytree(f"{stores.folder(0)}/segments", "kept")) if run == "rows" else ()
    job.give_hosts_back()
    print(stores("close", run, *rows, "--out", f"{run}.lag"))
    work = work_of(laggard, f"{run}.lag")
    return sum(of == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, of in work.items())


def case(laggard):
    stores = Stores(laggard, start=False)
    start(stores)
    came = {run: true_steps(laggard, stores, run) for run in ("rows", "close", "aggregator")}
    return set(came.values()) == {STEPS}, f"expected {STEPS} true steps each time; came {came}"


main(case)
