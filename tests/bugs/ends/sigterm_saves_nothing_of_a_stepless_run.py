#!/usr/bin/python3
"""A program marks no steps, and its run has yet to turn to ticks. All agents and aggregators get SIGTERM while the
ranks still run. With no other fault they save nothing and exit with 0, and `close` ends the run after 0 steps.

Promises: a standby of ticks is saved if "a role stops" while a host is silent (docs/windows.md); an agent that exits
with 0 has handed its rows over (docs/cluster.md#giving-a-host-back).

Trigger: the run still waits for a first step. In the control it has ticks from the start.

Cause: a flush is counted in whole steps (Leaving::flush_all_steps, src/agent/leaving.cc). There are none, so no role
asks for one, and the root neither turns to ticks nor takes up the standby.
"""
import signal

from lib.case import require
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([(host, "n:100:900") for host in ("h0", "h1")], {"LAGGARD_WINDOWS": "clock" if CONTROL else "auto"})
    lab.at(10)
    roles = [name for name in lab.roles if not name.startswith("store")]
    for name in roles:
        lab.signal(name, signal.SIGTERM)
    statuses = [lab.roles[name].wait(20) for name in roles]
    require(lambda: lab.ask("close", "run").returncode == 0, 20, "close")
    turns = sum(line["of"].get(1, 0) for line in lab.exact("count")) // 10**6
    return turns >= 70, f"expected the 100 turns before the signal, but for 3 s; came {turns}, and statuses {statuses}"


main(test)
