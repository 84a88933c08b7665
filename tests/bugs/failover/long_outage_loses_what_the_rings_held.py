#!/usr/bin/python3
"""One agent's outage outlasts the rings. Besides the steps that did not fit, it loses those that every ring held. With
the usual ring that is up to 4,096 more steps, which is 68 minutes at one a second.

Promise: "a row stays in its ring until it is saved" (docs/cluster.md#failures).

Trigger: one of two agents is paused for twice what the rings hold. The control pauses both for as long, which is worse,
and saves a ring's worth of those steps.

Cause: Patience::overdue_end (src/tree/root/patience.cc) gives up the oldest steps to make room for the newest, while
the silent host's recorders keep the oldest and drop the newest. So no step of the outage is whole.
"""
import signal

from lib.cluster import CONTROL, gap_text, main

PAUSED = ["agent-h0", "agent-h1"] if CONTROL else ["agent-h1"]


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:40:75 s:2:8500 s:50:100") for host in ("h0", "h1")],
               {"LAGGARD_WINDOWS": "steps", "MORE_REGIONS": "37"})
    for seconds, number in ((3, signal.SIGSTOP), (22, signal.SIGCONT)):
        lab.at(seconds)
        for agent in PAUSED:
            lab.signal(agent, number)
    lab.books()
    lab.await_end()
    saved = sum(window["steps"] for window in lab.windows() if window["state"] == "saved")
    return saved >= 4096, f"expected at least a ring's 4,096 steps; came {saved}, with {gap_text(lab.gaps())}"


main(test)
