#!/usr/bin/python3
"""If the tracer starts late on one host of a batch job, and the program is over by then, every step becomes a gap for
good. `run` ends the run as finished about 15 s after the command, frees the other hosts' rings, keeps no rows and
prints no `close`, though it knows that only 2 of 3 hosts have reported.

Promise: T15 and L8; docs/running.md, "A batch job waits until 55 s for the hosts, and names any that stay silent.
Unless the trace is whole, `run` deletes nothing"; docs/spec/launch-protocol.md sets `lacks_ranks` only when "every host
has answered".
Trigger: Slurm's TaskProlog holds up the tracer's task on one host for 25 s. The program takes 5 s. CONTROL=1 holds up
nothing.
Cause: the coordinator asked only the hosts that had joined before it announced that the other ranks had never recorded.
"""
from pathlib import Path

from lib.launcher import CONTROL, main, need
from lib.batch_jobs import saved_steps, what_run_said


def scenario(site):
    Path("prolog").write_text('#!/bin/sh\nif [ "$SLURMD_NODENAME" = n2 ] && [ -z "$LAGGARD_RINGS" ]; then '
                              f'sleep {0 if CONTROL else 25}; fi\n')
    Path("prolog").chmod(0o755)
    site.start_slurm(f"TaskProlog={site.folder}/prolog\n")
    job = site.sbatch("-N3 --ntasks-per-node=2", "COUNTS=$PWD/count $L run --out t.lag -- srun ./stepper 50 100")
    need(site.job_ends(job) and site.whole_steps("count", 6) == 50, "the job did not run")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return came.get("t.lag") == 50, (f"expected 50 saved steps, as the host came 20 s after the command; came {came}, "
                                     f"and {len(list(Path().glob('*.rows/*')))} files of kept rows")


main(scenario, hosts=3)
