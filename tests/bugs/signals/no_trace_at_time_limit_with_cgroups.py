#!/usr/bin/python3
"""Where Slurm tracks processes by cgroup, a program that goes on after SIGTERM leaves no trace.

Trigger: the manual's batch script reaches its time limit or is cancelled, and the ranks catch SIGTERM (to write a
checkpoint, say) and are still there at SIGKILL. Slurm's default and recommended ProctrackType=proctrack/cgroup
sends every signal but SIGKILL to each step's *tasks* alone, not to their children: see proctrack_p_signal in
proctrack_cgroup.c, and SignalChildrenProcesses (default no) in cgroup.conf(5). So SIGTERM reaches the script's
bash, the ranks and the first `laggard host`, but neither `run` nor any supervisor. Bash dies, and the rest of its
step is killed. A test may not make cgroups on every machine, so this one starts the job under real Slurm, holds the
step daemons, and sends those signals itself.
CONTROL=1 also sends SIGTERM to the tasks' children, as proctrack/linuxproc does.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, KILL_WAIT, descendants, main, need, processes, send, step_daemons, until


def scenario(site):
    site.start_slurm()
    site.sbatch("-N3 --ntasks-per-node=2", "COUNTS=$PWD/count $L run --out tide.lag -- srun ./stepper 100000 100 stay")
    need(until(lambda: site.whole_steps("count", 6) > 50, 40), "the job did not run")
    table = processes()
    daemons, tasks, _ = step_daemons()
    batch = next(pid for pid in daemons if "batch" in table[pid][1][0])
    script = next(pid for pid, (parent, _) in table.items() if parent == batch)
    of_batch = descendants(batch)
    of_steps = [pid for daemon in daemons if daemon != batch for pid in descendants(daemon)]
    send(daemons, signal.SIGSTOP)
    steps, deadline = site.whole_steps("count", 6), time.time() + KILL_WAIT
    send(set(tasks + of_steps) if CONTROL else tasks, signal.SIGTERM)
    until(lambda: script not in processes(), KILL_WAIT)
    send(of_batch, signal.SIGKILL)
    until(Path("tide.lag").exists, deadline - time.time())
    send(of_steps + site.roles("run", "host", "store", "aggregator", "agent"), signal.SIGKILL)
    saved = site.saved("tide.lag")
    came = (
        f"{saved} steps"
        if Path("tide.lag").exists()
        else f"no trace, and {len(list(Path().glob('*.rows')))} folders of rows"
    )
    return saved >= steps, f"expected a trace with the {steps} steps before SIGTERM, ahead of SIGKILL; came {came}"


main(scenario, hosts=3)
