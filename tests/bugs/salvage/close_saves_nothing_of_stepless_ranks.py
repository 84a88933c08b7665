#!/usr/bin/python3
"""A program marks no steps, and its aggregator dies before the run has turned to ticks. The agents are stopped while
the ranks still run, and exit with 0. `close` then saves nothing.

Promise: a host may be taken once its agent has exited with status 0 (docs/cluster.md#giving-a-host-back).
Trigger: the run still waits for a first step. With CONTROL=1 it has ticks from the start.
Cause: a stopping agent sealed a running rank only for the sake of its whole steps.
"""
import signal

from lib.case import require
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    require(lambda: lab.root() is not None, 20, "a root")
    lab.launch([("h0", "n:100:3000"), ("h1", "n:100:3000")], {"LAGGARD_WINDOWS": "clock" if CONTROL else "auto"})
    lab.at(4)
    lab.kill("aggregator0")
    lab.at(8)
    for host in ("h0", "h1"):
        lab.signal(f"agent-{host}", signal.SIGTERM)
    statuses = [lab.roles[f"agent-{host}"].wait(30) for host in ("h0", "h1")]
    print(lab.ask("close", "run"))
    turns = sum(line["of"].get(1, 0) for line in lab.exact("count")) // 10**6 if lab.windows() else 0
    return turns >= 60, (f"expected the 80 turns before the signal, but for a tick; came {turns}, "
                         f"the agents' statuses {statuses}, and {gap_text(lab.gaps())}")


main(test)
