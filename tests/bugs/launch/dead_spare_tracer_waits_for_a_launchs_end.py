#!/usr/bin/python3
"""The tracer dies on a spare host while a launch runs elsewhere. It is not started again until that launch ends, so
a second launch on that host saves nothing meanwhile.

Promise: L7, killed roles restart; L3, each launch gets its own trace.
Trigger: all of the tracer's processes on n1 are killed. CONTROL=1 leaves them alone.
Cause: a calm launch has no roll call, and only hosts with unsaved rows were missed.
"""
import signal
from pathlib import Path

from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    Path("script").write_text("""sh on n0 LAGGARD_LAUNCH_NAME=a COUNTS=$PWD/count ./stepper 100000 100 &
        until [ -e go ]; do sleep 0.1; done
        sh on n1 LAGGARD_LAUNCH_NAME=b ./stepper 30 100; wait""")
    site.start(f"$L run --out t.lag {site.reach_hosts()} -- sh script")
    need(until(lambda: site.roles("agent") and site.whole_steps("count", 1) > 50, 60), "the job did not run")
    tracer = [] if CONTROL else site.on("n1")
    send(tracer, signal.SIGSTOP)
    send(tracer, signal.SIGKILL)
    Path("go").touch()
    until(Path("t.launch2.lag").exists, 70)
    print(Path("said").read_text())
    saved = site.saved("t.launch2.lag")
    return saved == 30, f"expected the second launch's 30 steps while the first runs; came {saved}"


main(scenario, hosts=4)
