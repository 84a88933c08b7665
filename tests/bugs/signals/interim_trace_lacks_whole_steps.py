#!/usr/bin/python3
"""The hosts get SIGTERM while Slurm does not answer, and the ranks go on. The trace that is written 15 s later lacks
the last 4 to 5 s of whole steps. If SIGKILL follows, it is the job's trace.

Promise: L4, the trace ends 15 s after SIGTERM; docs/spec/launch-protocol.md, "the root saves all whole steps".
Trigger: squeue hangs. CONTROL=1 has it say that the job is completing.
Cause: not traced.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, KILL_WAIT, main, need, send, step_daemons, until


def scenario(site):
    site.start_slurm()
    site.must("mkdir slow; ln -s $(which squeue) slow")
    site.sbatch("-N3", "trap : TERM; PATH=$PWD/slow:$PATH COUNTS=$PWD/count "
                "$L run --out t.lag -- srun ./stepper 100000 100 stay")
    need(until(lambda: site.whole_steps("count", 3) > 30 and len(site.roles("agent")) == 3, 40), "the job did not run")
    Path("squeue").write_text("#!/bin/sh\n" + ("echo COMPLETING" if CONTROL else "sleep 1000"))
    site.must("chmod +x squeue; mv squeue slow")
    due = site.whole_steps("count", 3) + 125
    send(step_daemons()[1], signal.SIGTERM)
    need(until(Path("t.lag").exists, KILL_WAIT), "no trace came")
    whole, saved = site.whole_steps("count", 3), site.saved("t.lag")
    need(whole >= due + 10, "the ranks were slow")
    return saved >= due, f"expected at least {due} of the {whole} whole steps; came {saved}"


main(scenario, hosts=3)
