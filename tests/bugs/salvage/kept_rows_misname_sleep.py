#!/usr/bin/python3
"""In steps that `run` completes from kept rows, an unmodified program's sleep goes to other functions. `report`
then says that the true cause ended at the first kept step, and that a new one began there.

Trigger: WORK fills during the run, so the last steps go through RUN.JOB.rows. With CONTROL=1 it does not.
"""
import csv

from lib.stores import CONTROL, SetUpFailed, fill_disk, main, roles, start_mpi_job


def ms_asleep(laggard, steps):
    """Rank 1's, in a step. Unlike its share, that does not shrink if the rank has to queue for a core."""
    done = laggard("export", "a/tide.lag", "--steps", steps, "--ranks", 1, "--each-step", must=True)
    rows = list(csv.DictReader(done.stdout.splitlines()))
    ns = sum(int(row["ns"] or 0) for row in rows if row["region"].startswith("await_disk"))
    return ns / len({row["first_step"] for row in rows}) / 1e6


def case(laggard):
    job = start_mpi_job(laggard, 192)
    saved = len(laggard.saved_steps("--cluster", "a/WORK/cluster.json"))
    for pid in [] if CONTROL else roles("store"):
        fill_disk(pid)
    open("a/go", "w").close()
    job.wait(70)
    print(open("a/run.txt").read(), laggard("report", "a/tide.lag", "--steps", f"{saved + 64}-").stdout[:900])
    early, late = (ms_asleep(laggard, steps) for steps in (f"64-{saved - 1}", f"{saved + 64}-"))
    if early < 0.4 * 24:
        raise SetUpFailed(f"the program was not named: await_disk has {early:.1f} of a step's 24 ms")
    return late > early / 2, f"expected rank 1 to go on sleeping for {early:.1f} ms a step; came {late:.1f} ms"


main(case)
