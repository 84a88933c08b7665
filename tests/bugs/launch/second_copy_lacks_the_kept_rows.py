#!/usr/bin/python3
"""A job's stores hang until its end, so its trace is completed from kept rows. `run` deletes those, and says that "a
second copy" stays in the working folder. That has none of those steps, so they are saved in one file alone.

Promise: B4, a saved window is in two places; docs/running.md, WORK "shrinks to the logs and a second copy".
Trigger: the three stores are paused in mid-run. CONTROL=1 leaves them alone.
Cause: TraceWriter::write discards the kept rows once the file is verified, and CoordinatorProcess::shrink_folder speaks
of a second copy whether or not any store has the run's end.
"""
import glob
import signal
from pathlib import Path

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, main, need, send, until

STEPS = 80


def scenario(site):
    site.start_slurm()
    site.sbatch("-N3", f"$L run --run tide --out t.lag --block-steps 16 -- srun ./stepper {STEPS} 100; touch over")
    need(until(lambda: site.saved("--cluster t.lag.work-*/cluster.json") > 0, 60), "nothing was saved")
    send([] if CONTROL else site.roles("store"), signal.SIGSTOP)
    need(until(Path("over").exists, 90), "`run` did not return")
    said = what_run_said("job.out")
    print(said)
    need(site.saved("t.lag") == STEPS, "the trace is not whole")
    send(site.roles("store"), signal.SIGKILL)
    need(until(lambda: not site.roles("store"), 20), "the stores did not leave")
    copies = [site.saved(file) for file in glob.glob("t.lag.work-*/*.lag")]
    sources = [f"--data {folder}" for folder in glob.glob("t.lag.work-*/store*")]
    sources += [f"--rows {folder}" for folder in glob.glob("*.rows") + glob.glob("t.lag.work-*/*rows")]
    print(site.sh(f"$L close tide {' '.join(sources)} --out second.lag")[1])
    came = max([site.saved("second.lag"), *copies])
    return came == STEPS, f"expected a second copy of the {STEPS} steps; it has {came}"


main(scenario, hosts=3)
