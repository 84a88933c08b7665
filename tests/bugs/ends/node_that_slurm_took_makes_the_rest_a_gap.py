#!/usr/bin/python3
"""Slurm takes a node with a rank from a job that goes on, and no later step of the other ranks is saved.

Trigger: n2 loses all its processes without a word, and is set down. With CONTROL=1 Slurm keeps the node, so nothing
    proves it gone, and the rest must be a gap.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until

STEPS = 600


def scenario(site):
    site.start_slurm()
    job = site.sbatch("-N3 --no-kill", f"COUNTS=$PWD/count $L run --out t.lag -- "
                                       f"srun --no-kill --kill-on-bad-exit=0 -N3 ./stepper {STEPS} 100")
    need(until(lambda: site.whole_steps("count", 3) >= 100, 60), "the ranks did not run")
    send(site.on("n2"), signal.SIGSTOP)
    lost_at = site.whole_steps("count", 3)
    if not CONTROL:
        send(site.on("n2"), signal.SIGKILL)
        site.must("scontrol update NodeName=n2 State=DOWN Reason=test")
    need(until(lambda: site.whole_steps("count", 2) == STEPS, 90), "the other ranks did not finish")
    if CONTROL:
        site.must(f"scancel {job}")
    until(Path("t.lag").exists, 60)
    print(Path("job.out").read_text())
    gaps = [window for window in site.windows("t.lag") if window["state"] == "gap"]
    steps, reasons = sum(gap["steps"] for gap in gaps), {gap["reason"] for gap in gaps}
    if CONTROL:
        return site.saved("t.lag") <= lost_at + 1, f"expected no step after {lost_at}; came {site.saved('t.lag')}"
    # The coordinator misses the node after 4 s, and asks Slurm every 10 s.
    return (reasons == {"host_lost"} and steps <= 200 and site.saved("t.lag") + steps == STEPS,
            f"expected a gap of up to 200 of {STEPS} steps; came {steps} ({reasons}), and {site.saved('t.lag')} saved")


main(scenario, hosts=3)
