#!/usr/bin/python3
"""The host that has `run` and all ranks is lost. The spare hosts have all three stores and get the job's SIGTERM, but
write no trace, and no log names a `close`.

Promise: L4, the nodes write a trace even if the script dies first; L7, tracing survives `run`.
Trigger: n0 is lost, and Slurm ends the job. CONTROL=1 also has ranks on n1.
Cause: `notice_ending` needs word of some process, running or ended, and no host that is left has any.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, KILL_WAIT, main, need, send, until


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N4 --ntasks-per-node=2 --no-requeue", "COUNTS=$PWD/count $L run --out t.lag -- srun "
                      f"{'-N2 -n4 -w n0,n1' if CONTROL else '-N1 -n2 -w n0'} ./stepper 10000 100")
    need(until(lambda: site.whole_steps("count", 2) >= 90, 60), "the job did not run")
    send(site.on("n0"), signal.SIGSTOP)
    site.must("ip link set n0 down")
    send(site.on("n0"), signal.SIGKILL)
    site.must(f"scancel {job}")
    until(Path("t.lag").exists, KILL_WAIT)
    came = site.saved("t.lag")
    return came >= 64, f"expected a trace with at least 64 of the 90 steps; came {came}"


main(scenario, hosts=4)
