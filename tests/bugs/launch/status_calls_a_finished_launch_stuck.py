#!/usr/bin/python3
"""Once a script's first launch has its trace, `status` with the job's cluster file says that this run is "without a
root", that "saving is not possible" and that "rows wait in the rings", and exits with 1. All its steps are saved.

Promise: O7, `status` exits with 1 if the run cannot save; docs/running.md names WORK/cluster.json for the whole job.
Trigger: the script asks after its launch has ended. CONTROL=1 asks while that runs.
Cause: the launch's stores have left. Readers then take the file that cluster.json names, but `status` does not.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until

STEPS = 100000 if CONTROL else 20
RUN = "--cluster WORK/cluster.json"


def scenario(site):
    site.start("$L run --no-mpi --block-steps 8 --work-dir WORK --out t.lag -- "
               f"sh -c 'LAGGARD_RANK=0 LAGGARD_RANKS=1 ./stepper {STEPS} 50; sleep 1000'")
    if not CONTROL:
        need(until(lambda: Path("t.lag").exists() and not site.roles("store"), 30), "the launch did not end")
    need(until(lambda: site.saved(RUN) >= 20, 30), "a reader gets no steps")
    status, said = site.sh(f"$L status {RUN}")
    print(said)
    return status == 0 and "rows wait" not in said, f"expected status 0 for a run that is saved; came {status}"


main(scenario)
