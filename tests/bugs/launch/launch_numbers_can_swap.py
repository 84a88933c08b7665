#!/usr/bin/python3
"""Two launches get each other's numbers if the first one's host is silent for a while.

Trigger: the tracer's processes on n0 are paused for 6 s, in which one launch begins there and, a second later,
another on n1. CONTROL=1 pauses nothing.
"""
import signal
import time
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    Path("job.sh").write_text("""until [ -e go ]; do sleep 0.1; done
        sh on n0 LAGGARD_LAUNCH_NAME=a ./stepper 80 100 & sleep 1
        sh on n1 LAGGARD_LAUNCH_NAME=b ./stepper 70 100; wait
    """)
    run = site.start(f"$L run --out t.lag {site.reach_hosts()} -- bash job.sh")
    need(until(lambda: len(set(site.roles("host")) & set(site.on("n0") + site.on("n1"))) == 4, 20), "no hosts")
    time.sleep(2)
    paused = [] if CONTROL else site.on("n0")
    send(paused, signal.SIGSTOP)
    Path("go").touch()
    time.sleep(6)
    send(paused, signal.SIGCONT)
    need(run.wait(90) == 0, "the job failed")
    steps = [site.saved("t.lag"), site.saved("t.launch2.lag")]
    need(sorted(steps) == [70, 80], f"the traces have {steps} steps")
    need(steps == [80, 70] or "launch 2 began before launch 1" in Path("said").read_text(), "`run` did not say so")
    return steps == [80, 70], f"expected 80 steps in the first trace, and 70 in the second; came {steps}"


main(scenario, hosts=2)
