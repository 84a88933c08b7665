#!/usr/bin/python3
"""The tracer cannot reach one host during a script's launches. That host keeps all its rows beside the traces, but some
traces have only gaps, also after the printed `close`.

Promise: L8, the trace follows from the kept rows, and the printed `close` completes it.
Trigger: a firewall on n2 drops the tracer's ports during 24 launches. CONTROL=1 has that firewall, and one launch.
Cause: the launches adopt their stray rows side by side. Each reads all strays, and gives up on its own if another
launch has just removed one.
"""
import time
from pathlib import Path

from lib.batch_jobs import cut_off_tracer, run_printed_closes, saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until

STEPS = range(10, 11 if CONTROL else 34)


def scenario(site):
    site.start_slurm()
    Path("script").write_text("until [ -e go ]; do sleep 0.1; done\n" +
                              "".join(f"srun ./stepper {steps} 5\n" for steps in STEPS))
    site.sbatch("-N4 --ntasks-per-node=2", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    cut_off_tracer(site, "n2")
    Path("go").touch()
    need(until(lambda: "waiting for the rows" in what_run_said("job.out"), 90), "the job did not run")
    print(what_run_said("job.out"), *Path().glob("*.rows/n2"), sep="\n")
    run_printed_closes(site)
    lacking = sorted(set(STEPS) - set(saved_steps(site).values()))
    return not lacking, f"expected every launch whole, at the latest after `close`; came none with {lacking} steps"


main(scenario, hosts=4)
