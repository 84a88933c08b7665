#!/usr/bin/python3
"""`close --rows` on rows that release 1.1 kept of an unmodified program turns all their time into `other work`.

Trigger: a job of 1.1 is killed after keeping its rows, the site upgrades, and the printed command is run. With
CONTROL=1, release 1.1 runs the command.
"""
import os

from lib.stores import CONTROL, Laggard, fill_disk, kill_with_rows_kept, main, roles, shares_of_work, start_mpi_job


def case(laggard):
    old = Laggard(os.environ["LAGGARD_1_1"])
    start_mpi_job(old, 96)
    for pid in roles("store"):
        fill_disk(pid)
    saved = len(old.saved_steps("--cluster", "a/WORK/cluster.json"))
    kept = kill_with_rows_kept()
    done = (old if CONTROL else laggard)("close", "tide", *kept, "--out", "out.lag")
    print(done.stdout, done.stderr, laggard("report", "out.lag").stdout[:900])
    if done.returncode or done.stderr.strip():
        return True, "expected the names, a refusal or a warning; it refused or warned"
    early, late = (shares_of_work(laggard, "out.lag", steps, 1) for steps in (f"32-{saved - 1}", f"{saved + 64}-"))
    return "advect" in late, f"expected the kept steps to have names like {early}, a refusal or a warning; came {late}"


main(case)
