#!/usr/bin/python3
"""A finished host that is given back during another's short outage takes its last steps with it, and saving stops.

Promises: T3, T5. Trigger: h1's agent is paused, so nothing is saved. Host h2's rank finishes 300 steps later, and its
agent gets SIGTERM. Cause: a leaf took only two blocks past the saved steps. TICKS=1 has ticks in place of steps.
CONTROL=1 pauses no agent.
"""
import os
import signal

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1", "h2")
    ranks = [("h0", "s:20:1000"), ("h1", "s:20:1000"), ("h2", "s:20:450")]
    lab.launch(ranks, {"LAGGARD_WINDOWS": "clock" if os.environ.get("TICKS") else "auto"})
    lab.at(3)
    if not CONTROL:
        lab.signal("agent-h1", signal.SIGSTOP)
    lab.at(10)
    lab.stop("agent-h2")
    lab.signal("agent-h1", signal.SIGCONT)
    is_whole, text = lab.outcome("every turn")
    turns = [sum(line["of"].get(rank, 0) for line in lab.exact("count")) // 1_000_000 for rank in range(3)]
    return is_whole and turns == [1000, 1000, 450], f"{text}, with {turns}"


main(test)
