#!/usr/bin/python3
"""`close --rows` takes a rank's queue for a core for another rank's sleep, in rows that release 1.2 kept.

Trigger: rank 0 of a job of 1908e41 (LAGGARD_1_2) never sleeps, and shares one core with two busy processes. With
CONTROL=1 the release that kept the rows closes them.
"""
import os
import subprocess

from lib.stores import CONTROL, Laggard, fill_disk, kill_with_rows_kept, main, roles, shares_of_work, start_mpi_job


def case(laggard):
    old, cores = Laggard(os.environ["LAGGARD_1_2"]), os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    for _ in range(2):
        subprocess.Popen(["sh", "-c", "while :; do :; done"])
    start_mpi_job(old, 64)
    os.sched_setaffinity(0, cores)
    for pid in roles("store"):
        fill_disk(pid)
    (old if CONTROL else laggard)("close", "tide", *kill_with_rows_kept(), "--out", "tide.lag", must=True)
    last = max(laggard.saved_steps("tide.lag"))
    shares = [shares_of_work(laggard, "tide.lag", f"{last - 150}-{last - 10}", rank) for rank in range(2)]
    asleep = sum(share for region, share in shares[0].items() if "await_disk" in region)
    return asleep < 0.02, f"expected none of rank 0's work in await_disk; the ranks' shares are {shares}"


main(case)
