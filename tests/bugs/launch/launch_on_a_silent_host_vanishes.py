#!/usr/bin/python3
"""A launch whose hosts are out of the coordinator's hearing until a few seconds after the command's end vanishes: no
trace, no kept rows and no word of it. `run` waits 3 s for the host, reports a good job and returns, which ends the
batch job and kills the host's supervisor.

Promise: B7, nothing is lost silently; L3, L8; docs/running.md, "A batch job waits until 55 s for the hosts, and names
any that stay silent".
Trigger: the tracer on n2 is paused before a second launch, which runs on n2 alone, and goes on 10 s after the script's
end. CONTROL=1 pauses nothing.
Cause: if all known launches were verified, `run` waited for no host, not even one that had never given its last hello.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until
from lib.batch_jobs import saved_steps, what_run_said


def scenario(site):
    site.start_slurm()
    Path("script").write_text("""
        srun ./stepper 20 50
        for try in $(seq 600); do [ -e go ] || sleep 0.1; done
        COUNTS=$PWD/count srun -N1 -n2 -w n2 ./stepper 40 100
        touch over""")
    job = site.sbatch("-N3 --ntasks-per-node=2", "$L run --out t.lag -- bash script")
    need(until(Path("t.lag").exists, 40), "the first launch has no trace")
    paused = set() if CONTROL else set(site.on("n2")) & set(site.roles("host"))
    send(paused, signal.SIGSTOP)
    Path("go").touch()
    need(until(Path("over").exists, 30) and site.whole_steps("count", 2) == 40, "the second launch did not run")
    site.job_ends(job, 10)
    send(paused, signal.SIGCONT)
    need(site.job_ends(job, 60), "the job did not end")
    until(Path("t.launch2.lag").exists, 25)
    print(what_run_said("job.out"))
    came, expected = saved_steps(site), {"t.lag": 20, "t.launch2.lag": 40}
    return came == expected, f"expected the saved steps {expected}; came {came}"


main(scenario, hosts=3)
