#!/usr/bin/python3
"""If the command is a script, ranks that go on after the job's SIGTERM are traced for a moment only, and not for 15 s.
Here they finish 8 s after the signal, and their last steps are neither saved nor a gap.

Promise: L4, `scancel` leaves every whole step, and the trace ends 15 s after SIGTERM.
Trigger: the command is a script that calls srun. CONTROL=1 has srun itself.
Cause: the script's shell dies of the signal, which `run` takes for the application's end, though rings still run.
"""
from pathlib import Path

from lib.batch_jobs import what_run_said
from lib.launcher import CONTROL, KILL_WAIT, main, need, until


def scenario(site):
    site.start_slurm()
    launch = "srun ./stepper 120 100 stay"
    Path("script").write_text(f"{launch}\necho done\n")
    job = site.sbatch("-N3 --ntasks-per-node=2",
                      f"COUNTS=$PWD/count $L run --out t.lag -- {launch if CONTROL else 'bash script'}")
    need(until(lambda: site.whole_steps("count", 6) >= 40, 40), "the job did not run")
    site.must(f"scancel {job}")
    need(until(lambda: site.whole_steps("count", 6) == 120 and Path("t.lag").exists(), KILL_WAIT),
         "the ranks did not finish, or there is no trace")
    print(what_run_said("job.out"))
    came = site.saved("t.lag")
    return came == 120, f"expected 120 saved steps; came {came}"


main(scenario, hosts=3)
