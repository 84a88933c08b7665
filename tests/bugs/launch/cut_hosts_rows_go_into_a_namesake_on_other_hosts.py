#!/usr/bin/python3
"""Two launches of one name run on n1 and n2, and then on n0 and n2, which the tracer cannot reach. The job is cancelled
during the second. Its trace has n2's rows of the first, as exact values.

Promise: B5, the ten slowest are exact; B9, no process is counted twice.
Trigger: both have one name, as under torchrun. CONTROL=1 gives each its own.
Cause: `fit_of` accepts a stray that began within 10 s, though it had ended before the launch began.
"""
import time
from pathlib import Path

from lib.batch_jobs import cut_off_tracer, slowest, what_run_said
from lib.launcher import CONTROL, STEPPER, main, need, until


def scenario(site):
    site.start_slurm()
    site.build("model", STEPPER.replace("1000LL *", '1000LL * atoi(getenv("CASE")) *'))
    Path("script").write_text(
        "until [ -e go ]; do sleep 0.1; done\n" + "export LAGGARD_LAUNCH_NAME=model\n" * (not CONTROL)
        + "CASE=1 srun -N2 -n2 -w n1,n2 ./model 50 100\n"
        + "CASE=2 COUNTS=$PWD/count srun -N2 -n2 -w n0,n2 ./model 1000 100")
    job = site.sbatch("-N4 --ntasks-per-node=1", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: len(site.roles("host")) == 8, 30), "the tracer did not start")
    time.sleep(2)  # Nothing shows when the hosts have been welcomed.
    cut_off_tracer(site, "n2")
    Path("go").touch()
    need(until(lambda: site.whole_steps("count", 2) >= 150, 40), "the job did not run")
    site.must(f"scancel {job}")
    need(site.job_ends(job), "the job hung")
    print(what_run_said("job.out"))
    came = {trace.name: {rank: ns // (1_000_000 * (rank + 1)) for rank, ns in slowest(site, trace).get(0, {}).items()}
            for trace in sorted(Path().glob("*.lag"))}
    return (all(len(set(cases.values())) < 2 for cases in came.values()),
            f"expected no trace with ranks of two cases; came these cases by rank: {came}")


main(scenario, hosts=4)
