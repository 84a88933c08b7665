#!/usr/bin/python3
"""If the user has one of squeue's filters in the environment, Slurm's mere warning before the time limit ends the trace
15 s later, and all later steps are lost. Slurm answers all along.

Promise: L4; docs/spec/launch-protocol.md, a host's SIGTERM counts only if "Slurm says that the job is completing, or
most did and Slurm is silent for 15 s".
Trigger: SQUEUE_PARTITION names the user's usual partition, and the job runs in another. The job's steps get SIGTERM, as
from `--signal=TERM@600` or a preemption's grace time, and the program goes on. CONTROL=1 leaves the variable out.
Cause: squeue ran with the user's SQUEUE_ variables, which filtered the job out, and its empty answer counted as
silence.
"""
from lib.launcher import CONTROL, main, need, until
from lib.batch_jobs import what_run_said


def scenario(site):
    site.start_slurm("PartitionName=usual Nodes=ALL\n")
    job = site.sbatch("-N3 --ntasks-per-node=2", f"{'' if CONTROL else 'SQUEUE_PARTITION=usual'} COUNTS=$PWD/count "
                      "$L run --out t.lag -- srun ./stepper 400 100 stay")
    need(until(lambda: site.whole_steps("count", 6) > 30, 40), "the job did not run")
    site.must(f"scancel --signal=TERM {job}")
    need(site.job_ends(job) and site.whole_steps("count", 6) == 400, "the job did not finish")
    print(what_run_said("job.out"))
    saved = site.saved("t.lag")
    return saved == 400, f"expected 400 saved steps; came {saved}"


main(scenario, hosts=3)
