#!/usr/bin/python3
"""A launch that lies on a host which is cut off for 20 s gets two traces. `run` names only one.

Promise: L3, each launch gets its own trace; B9, no process is counted twice.
Trigger: a firewall on n2 drops the tracer's ports from before the second launch records until 15 s after.
CONTROL=1 has no firewall.
Cause: the host rescues the launch by itself, and later tells the coordinator of it all the same. Only a stand-in heeds
`is_settled`.
"""
from pathlib import Path

from lib.batch_jobs import cut_off_tracer, saved_steps, what_run_said
from lib.launcher import CONTROL, main, need, until


def scenario(site):
    site.start_slurm()
    Path("rank").write_text("touch up; until [ -e go ]; do sleep 0.1; done; exec ./stepper 30 50")
    Path("script").write_text("srun ./stepper 20 50; srun -N1 -n2 -w n2 sh rank")
    job = site.sbatch("-N4 --ntasks-per-node=2", "$L run --ports 7000-7999 --out t.lag -- bash script")
    need(until(lambda: Path("up").exists() and Path("t.lag").exists() and not site.roles("agent", "store"), 40),
         "the first launch did not end")
    if not CONTROL:
        cut_off_tracer(site, "n2")
    Path("go").touch()
    until(lambda: len(list(Path().glob("*.lag"))) > 1, 25)
    site.must("./rsh n2 nft flush ruleset")
    need(site.job_ends(job), "the job did not end")
    print(what_run_said("job.out"))
    came = saved_steps(site)
    return sorted(came.values()) == [20, 30], f"expected one trace of 20 steps and one of 30; came {came}"


main(scenario, hosts=4)
