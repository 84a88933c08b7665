#!/usr/bin/python3
"""A short outage of one agent, just as another host is given back, loses the rest of the run.

Trigger: two ranks are in a step of 18 s. Host h2's rank finished 0.3 s after its last step, and its agent gets
SIGTERM. Host h1's agent is paused for 8.5 s, from 1.5 s after that.
CONTROL=1 pauses no agent.
"""
import signal

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15, "--block-steps", 30])
    lab.roles_for("h0", "h1", "h2")
    slow = "s:100:30 n:100:180 s:100:40"
    lab.launch([("h0", slow), ("h1", slow), ("h2", "s:100:30 n:100:3")], {"NO_WAIT_REGION": "1"})
    lab.at(5)
    lab.signal("agent-h2", signal.SIGTERM)
    if not CONTROL:
        lab.at(6.5)
        lab.signal("agent-h1", signal.SIGSTOP)
        lab.at(15)
        lab.signal("agent-h1", signal.SIGCONT)
    return lab.outcome("no gap")


main(test)
