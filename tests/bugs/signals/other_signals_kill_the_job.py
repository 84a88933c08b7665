#!/usr/bin/python3
"""A warning signal other than six known ones kills `run`, and the batch job with it; the program never gets it.

Trigger: `exec laggard run -- PROGRAM` in a batch script, and `scancel --batch --signal=XCPU` (or ALRM), which is
what `#SBATCH --signal=B:XCPU@60` sends. The program would write a checkpoint and exit 0. Under `run` the job ends
at once.
CONTROL=1 sends USR1.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    name = "USR1" if CONTROL else "XCPU"

    def checkpoints(prefix):
        site.must("rm -f started checkpoint")
        job = site.sbatch(
            "-n1",
            (
                f'ulimit -c 0; exec {prefix} bash -c \'trap "sleep 1; touch checkpoint; exit" {name}; '
                "touch started; for i in $(seq 100); do sleep 0.1; done'"
            ),
        )
        need(until(Path("started").exists, 30), "the job did not start")
        site.must(f"sleep 1; scancel --batch --signal={name} {job}")
        need(site.job_ends(job), "the job did not end")
        return Path("checkpoint").exists(), site.must(f"scontrol show job {job} | grep -o ' ExitCode=[0-9:]*'").strip()

    need(checkpoints("") == (True, "ExitCode=0:0"), "no checkpoint without `run`")
    written, status = checkpoints("$L run --")
    return (
        written and status == "ExitCode=0:0",
        f"expected a checkpoint and ExitCode=0:0; came {'one' if written else 'none'}, and {status}",
    )


main(scenario, hosts=1)
