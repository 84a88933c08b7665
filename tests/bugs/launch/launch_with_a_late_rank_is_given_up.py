#!/usr/bin/python3
"""A step of srun that still runs is taken to have failed, because one rank has ended and another has yet to start.
It gets two traces without a step. That takes 5 s if other launches wait for offers of ports, and otherwise 5 min.

Promise: L3, each launch gets its own trace.
Trigger: 16 further launches start at once, before rank 1 does. CONTROL=1 starts only one.
Without `--ports` it shows about every second time.
Cause: a launch that lacked ranks was given up when a host was merely behind with its offers, or after 5 minutes.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need


def scenario(site):
    site.start_slurm()
    Path("task").write_text("""[ $SLURM_PROCID = 1 ] && until [ -e go ]; do sleep 0.1; done
        COUNTS=$PWD/count exec ./stepper 20 20""")
    Path("script").write_text("""srun --overlap --mem=0 sh task &
        until grep -qs 20 count.0; do sleep 0.1; done; sleep 7
        (for case in $(seq $1); do srun --overlap --mem=0 ./stepper 30 400 & done; wait)
        touch go; wait""")
    job = site.sbatch("-N2", f"$L run --out t.lag --ports 30000-30063 -- sh script {1 if CONTROL else 16}")
    need(site.job_ends(job, 120) and site.whole_steps("count", 2) == 20, "the job did not run")
    print(Path("job.out").read_text())
    saved = site.saved("t.lag")
    return saved == 20, f"expected the first launch's 20 steps; came {saved}"


main(scenario, hosts=2)
