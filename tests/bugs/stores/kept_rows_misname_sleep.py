#!/usr/bin/python3
"""In steps that `run` completes from kept rows, an unmodified program's sleep goes to other functions. `report`
then says that the true cause ended at the first kept step, and that a new one began there.

Trigger: WORK fills during the run, so the last steps go through RUN.JOB.rows. With CONTROL=1 it does not.
"""
from lib_operator import CONTROL, SetUpFailed, fill_disk, main, roles, shares_of_work, start_mpi_job


def case(laggard):
    job = start_mpi_job(laggard, 192)
    saved = len(laggard.saved_steps("--cluster", "a/WORK/cluster.json"))
    for pid in [] if CONTROL else roles("store"):
        fill_disk(pid)
    open("a/go", "w").close()
    job.wait(70)
    print(open("a/run.txt").read(), laggard("report", "a/tide.lag", "--steps", f"{saved + 64}-").stdout[:900])
    early, late = (shares_of_work(laggard, "a/tide.lag", steps, 1) for steps in (f"64-{saved - 1}", f"{saved + 64}-"))
    asleep = [sum(share for name, share in part.items() if name.startswith("await_disk")) for part in (early, late)]
    if not late or asleep[0] < 0.4:
        raise SetUpFailed(f"the program was not named: {early}")
    return asleep[1] > asleep[0] / 2, f"expected rank 1's last steps to be like its earlier ones, {early}; came {late}"


main(case)
