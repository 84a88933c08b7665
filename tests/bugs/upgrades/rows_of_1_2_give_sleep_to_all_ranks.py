#!/usr/bin/python3
"""`close --rows` on rows that 1908e41 kept of an unmodified program gives rank 0 a sleep that only rank 1 has.

Trigger: a job of 1908e41 (LAGGARD_1_2) keeps its rows, and they are closed after the upgrade. With CONTROL=1 the
release that kept them closes them.
"""
import os

from lib.stores import CONTROL, Laggard, fill_disk, kill_with_rows_kept, main, roles, shares_of_work, start_mpi_job


def case(laggard):
    old = Laggard(os.environ["LAGGARD_1_2"])
    start_mpi_job(old, 128)
    for pid in roles("store"):
        fill_disk(pid)
    kept = kill_with_rows_kept()
    (old if CONTROL else laggard)("close", "tide", *kept, "--out", "tide.lag", must=True)
    last = max(laggard.saved_steps("tide.lag"))
    shares = shares_of_work(laggard, "tide.lag", f"{last - 150}-{last - 10}", 0)
    asleep = sum(share for region, share in shares.items() if "await_disk" in region)
    return asleep < 0.1, f"expected none of rank 0's work in await_disk; its shares are {shares}"


main(case)
