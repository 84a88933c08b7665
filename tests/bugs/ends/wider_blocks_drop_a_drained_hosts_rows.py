#!/usr/bin/python3
"""With no failure, a tight budget makes the leaf throw away the steps that a drained host had left with it.

Promises: T5, and docs/cluster.md: such steps "wait in their leaf", and are lost only beyond 128 MB, "if it fails or the
run turns to ticks".
Trigger: two ranks that never wait end 600 steps each. The quicker one finishes, and its agent gets SIGTERM. The
budget then asks for blocks of over 64 steps. CONTROL=1 has the usual budget.
Cause: wider blocks change Plan::credit_steps(), so TileBuffer::suits() is false, and OwnedNodes::reassign() makes an
empty buffer. The agent is no longer there to send its rows again. Saving stops, and all later steps become a gap.
"""
from lib.cluster import CONTROL, main


def test(lab):
    budget = [] if CONTROL else ["--budget", "12kB", "--expected-steps", 3000]
    lab.cluster(flags=[*budget, "--deadline-seconds", 5])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:42:600"), ("h1", "s:3:600")], {"NO_WAIT_REGION": "1", "MORE_REGIONS": "3"})
    lab.at(2.5)
    lab.stop("agent-h1")
    return lab.outcome("no gap")


main(test)
