#!/usr/bin/python3
"""One agent's outage is shorter than the rings, and no ring is ever full. Yet hundreds of steps become a gap.

Promise: "a failure shorter than the rings costs no data, unless you set a deadline or the host is lost for good"
(docs/cluster.md#failures). A ring holds 4,096 steps of 40 regions (docs/recording.md).

Trigger: one of two agents is paused for about 3,800 steps. The control pauses both for as long, and loses nothing.

Cause: Patience::overdue_end (src/tree/root/patience.cc) gives up a silent host's rows once the others are seven eighths
of a ring past the saved steps. That can save no later step, since the silent host's ring fills just as soon and nobody
frees it. So a longer outage loses the whole ring's worth of steps too, besides those that did not fit.
"""
import signal

from lib.cluster import CONTROL, main

PAUSED = ["agent-h0", "agent-h1"] if CONTROL else ["agent-h1"]


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:40:75 s:3:3600 s:50:260") for host in ("h0", "h1")],
               {"LAGGARD_WINDOWS": "steps", "MORE_REGIONS": "37"})
    lab.at(3)
    for agent in PAUSED:
        lab.signal(agent, signal.SIGSTOP)
    lab.at(21)
    for agent in PAUSED:
        lab.signal(agent, signal.SIGCONT)
    return lab.outcome("all 3,935 steps, which fit a ring")


main(test)
