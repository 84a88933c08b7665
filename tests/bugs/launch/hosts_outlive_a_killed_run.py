#!/usr/bin/python3
"""All three `laggard run` processes are killed on a host that is none of the job's. The tracer stays on the others for
30 minutes after the command.

Promise: L1, the tracer leaves with the command.
Trigger: SIGKILL during the launch. CONTROL=1 kills only the first of the three.
Cause: nothing is left that can see the command, so the hosts wait for a later launch.
"""
import signal

from lib.launcher import CONTROL, main, need, send, until


def scenario(site):
    run = site.start("COUNTS=$PWD/count exec $L run --out t.lag -- mpiexec.mpich -hosts n0,n1 -n 2 ./stepper 100 100")
    need(until(lambda: site.roles("agent") and site.whole_steps("count", 2) > 20, 40), "the job did not run")
    send([run.pid] if CONTROL else site.roles("run"), signal.SIGKILL)
    need(until(lambda: site.saved("t.lag") == 100, 90), "there is no whole trace")
    until(lambda: not site.roles("host"), 45)
    left = len(site.roles("host"))
    return left == 0, f"expected no process of the tracer 45 s after the trace; came {left}"


main(scenario, hosts=2)
