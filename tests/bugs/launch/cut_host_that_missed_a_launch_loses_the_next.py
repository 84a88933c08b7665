#!/usr/bin/python3
"""A script runs torchrun on n0 and n1, and then on n0 and n2, which the tracer cannot reach. The job is cancelled. n2
keeps all its rows beside the trace, but that has only gaps, also after the printed `close`.

Promise: L8, the trace follows from the kept rows, and the printed `close` completes it; L4.
Trigger: the first launch. CONTROL=1 leaves it out.
Cause: `fit_of` wants equally many earlier launches on both hosts, or lives that overlap, and a process that has not
ended has no `lived_ns`.
"""
import time
from pathlib import Path

from lib.batch_jobs import cut_off_tracer, run_printed_closes, saved_steps, torchrun, what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    def launch(hosts, words):
        return "".join(
            f"srun -N1 -n1 -w {host} {torchrun()} --nnodes 2 --node-rank {node} --nproc-per-node 1 --master-addr n0 "
            f"--no-python ./stepper {words} &\n" for node, host in enumerate(hosts)) + "wait\n"

    site.start_slurm()
    Path("script").write_text("until [ -e go ]; do sleep 0.1; done\n" + launch(["n0", "n1"], "10 100") * (not CONTROL)
                              + "export COUNTS=$PWD/count\n" + launch(["n0", "n2"], "100000 100 stay"))
    job = site.sbatch("-N4 --ntasks-per-node=1", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    cut_off_tracer(site, "n2")
    Path("go").touch()
    need(until(lambda: site.whole_steps("count", 2) >= 100, 40), "the job did not run")
    site.must(f"scancel {job}")
    need(site.job_ends(job), "the job hung")
    print(what_run_said("job.out"), *Path().glob("*.rows/*"), sep="\n")
    run_printed_closes(site)
    came = saved_steps(site)
    return max(came.values(), default=0) >= 100, f"expected 100 saved steps, at the latest after `close`; came {came}"


main(scenario, hosts=4)
