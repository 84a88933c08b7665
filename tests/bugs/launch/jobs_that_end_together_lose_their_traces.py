#!/usr/bin/python3
"""Jobs that share a folder and end together: one gets its trace, and the others' go to the temporary folder.

Trigger: a Slurm job array of six in one folder, with the default --out, and one `scancel` of the array. A common
time limit does the same. The window is as long as the copy of the trace takes.
CONTROL=1 cancels the six jobs three seconds apart.
"""
import os
from pathlib import Path

from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    os.mkdir("array")
    array = site.sbatch(
        "--array=0-5 -N1 -n2 --open-mode=append",
        "cd array; COUNTS=$PWD/../count$SLURM_ARRAY_TASK_ID $L run -- srun ../stepper 100000 50",
    )
    need(until(lambda: all(site.whole_steps(f"count{task}", 2) > 60 for task in range(6)), 40), "the jobs did not run")
    if CONTROL:
        for task in range(6):
            site.must(f"scancel {array}_{task}; sleep 3")
    else:
        site.must(f"scancel {array}")
    need(site.job_ends(array), "the jobs did not end")
    until(lambda: not site.roles("run", "host"), 20)
    traces = sorted(path.name for path in Path("array").glob("*.lag") if site.saved(path) >= 60)
    strays = [str(path) for path in Path("/run").glob("laggard-*/*.lag")]
    return (
        len(traces) == 6,
        f"expected 6 traces in the jobs' folder; came {traces}, and {len(strays)} in the temporary folder",
    )


main(scenario, hosts=3)
