#!/usr/bin/python3
"""Once Slurm has taken a spare node from the job, a tracer that dies on any other is never started again.

Promise: L7, killed roles restart; L6, losing rankless hosts costs no step.
Trigger: n3 is set down in a job with --no-kill, before the tracer on n1 is killed. CONTROL=1 leaves n3 up.
Cause: the tracer's srun asked for as many nodes as the job had at first, which Slurm refused.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    def tracer():
        return set(site.on("n1")) & set(site.roles("host"))

    site.start_slurm()
    Path("script").write_text("""srun -N2 -w n0,n1 ./stepper 10 50
        until [ -e go ]; do sleep 0.1; done
        COUNTS=$PWD/count srun -N2 -w n0,n1 ./stepper 30 50; sleep 1000""")
    job = site.sbatch("-N4 --no-kill", "$L run --out t.lag --work-dir work -- sh script")
    need(until(Path("t.lag").exists, 60), "the first launch has no trace")
    if not CONTROL:
        site.must("scontrol update NodeName=n3 State=DOWN Reason=test")
        need(until(lambda: site.must(f"squeue -h -j {job} -o %D").strip() == "3", 30), "the job kept its node")
    send(killed := tracer(), signal.SIGSTOP)
    send(killed, signal.SIGKILL)
    Path("go").touch()
    need(until(lambda: site.whole_steps("count", 2) == 30, 40), "the second launch did not run")
    until(Path("t.launch2.lag").exists, 60)
    print(Path("job.out").read_text(), site.sh("cat work/logs/hosts.log")[1])
    saved = site.saved("t.launch2.lag")
    return saved == 30, f"expected the second launch's 30 steps; came {saved}"


main(scenario, hosts=4)
