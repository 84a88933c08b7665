#!/usr/bin/python3
"""A launch that begins late in a batch job spreads its budget over the time that the job had left at its start. So it
sums its steps into wide windows, with most of the budget that its time allows unused.

Promise: V6, and docs/running.md, "a batch job spreads it over its remaining time".
Trigger: in a job of one minute, the script's launch begins after 42 s. With CONTROL=1, so does `run`.
Cause: note_job asks Slurm once, and every launch gets that --expected-seconds, counted from its own start.
"""
import os
from pathlib import Path

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, STEPPER, main, need, until

BUDGET = 20000


def scenario(site):
    site.start_slurm()
    site.build("model", STEPPER.replace("(1000 * (laggard_rank() + 1) + step)",
                                        "(1000 + (step + 7LL * laggard_rank()) * step * 7919 % 1009)"))
    Path("script").write_text("sleep 42\n" * (not CONTROL) + "srun ./model 1400 5\n")
    site.sbatch("-N3 --ntasks-per-node=4 --time=1",
                "sleep 42; " * CONTROL + f"$L run --budget {BUDGET} --out t.lag -- bash script")
    need(until(Path("t.lag").exists, 90), "no trace was written")
    print(what_run_said("job.out"))
    windows, share = site.windows("t.lag"), os.path.getsize("t.lag") / BUDGET
    seconds = sum(window["wall_ns"] for window in windows) / 1e9
    need(any(window["steps"] > 1 for window in windows), "the budget was not tight")
    allowed = 0.9 * min(1, seconds / 18)
    return share > 0.6 * allowed, (f"expected about {allowed:.0%} of the budget after {seconds:.1f} of the 18 s that "
                                   f"were left; came {share:.0%}, in {len(windows)} windows")


main(scenario, hosts=3)
