#!/usr/bin/python3
"""If the disks of the long-lived stores hang, a short job gets no trace at all, and a longer one loses steps.

The tracer waits 23 s before it turns to stores of its own. By then `run` has left, or the rings have overflowed.

Promise: L10 (if long-lived stores fail, a file is still written).
Trigger: the stores' syncs hang. With CONTROL=1 the stores are paused altogether.
Cause: a job waited 23 s for stores that were syncing its name.
"""
import os
import signal

from lib.faults import preloading
from lib.orders import build
from lib.stores import CONTROL, Stores, main, wait_until

STEPS = [500, 6000]
DISK = r"""
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access("hangs", F_OK)) usleep(100000); }
int fdatasync(int fd) { return hang(), syscall(SYS_fdatasync, fd); }
int fsync(int fd) { return hang(), syscall(SYS_fsync, fd); }
"""


def case(laggard):
    stores, disk = Stores(laggard, start=False), preloading(DISK)
    for index in range(3):
        stores.start(index, env=disk)
    wait_until(stores.level, 30, "three serving stores")
    open("hangs", "w").close()
    for store in stores.processes.values() if CONTROL else []:
        store.send_signal(signal.SIGSTOP)
    program = build(os.getcwd())
    jobs = [laggard.start_job(f"j{steps}", ["--cluster", stores.file, "--run", f"tide{steps}", "--out", "t.lag"],
                              [program, 0, 1, "r:39", f"s:3:{steps}"], block_steps=None) for steps in STEPS]
    for job, steps in zip(jobs, STEPS):
        job.wait(100)
        print(open(f"j{steps}/run.txt").read())
    saved = [len(laggard.saved_steps(f"j{steps}/t.lag")) for steps in STEPS]
    return saved == STEPS, f"expected traces of {STEPS} steps; came {saved}"


main(case)
