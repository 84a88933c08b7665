#!/usr/bin/python3
"""Each task of an srun runs two programs in turn, and the tracer cannot reach one host. That host keeps all its rows
beside the trace, but both traces have only gaps, also after the printed `close`.

Promise: L8, the trace follows from the kept rows, and the printed `close` completes it.
Trigger: a firewall on n2 drops the tracer's ports from before the first program. CONTROL=1 has the same firewall, and
an srun for each program.
Cause: `hosts_that_complete` finds both of the host's files under the step's name, has its rank twice, and takes none.
"""
import time
from pathlib import Path

from lib.batch_jobs import cut_off_tracer, run_printed_closes, saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    first, second = "./stepper 120 100", "./stepper 30 100"
    Path("script").write_text("until [ -e go ]; do sleep 0.1; done\n" + (
        f"srun {first}; srun {second}" if CONTROL else f"srun sh -c '{first}; {second}'"))
    site.sbatch("-N4 --ntasks-per-node=1", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    cut_off_tracer(site, "n2")
    Path("go").touch()
    need(until(lambda: "wrote t.launch2.lag" in what_run_said("job.out"), 90), "the job did not run")
    print(what_run_said("job.out"), *Path().glob("*.rows/n2"), saved_steps(site), sep="\n")
    run_printed_closes(site)
    came = saved_steps(site)
    return {120, 30} <= set(came.values()), f"expected 120 and 30 saved steps, at the latest after `close`; came {came}"


main(scenario, hosts=4)
