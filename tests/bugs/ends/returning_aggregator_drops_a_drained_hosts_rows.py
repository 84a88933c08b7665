#!/usr/bin/python3
"""An aggregator that comes back, or starts late, makes a healthy one throw away a drained host's last steps.

Promises: T3, T5, and docs/cluster.md: such steps "wait in their leaf", and are lost only beyond 128 MB, "if it fails or
the run turns to ticks".
Trigger: an aggregator that is not the root dies at 2 s. Host h1's ranks finish far ahead at 5 s, and its agent gets
SIGTERM and exits. Only then is the aggregator restarted. The leaf that has h1's rows never fails.
CONTROL=1 does not restart it.
Cause: the root gives the tile back (Liveness::review), and OwnedNodes::reassign() forgets its rows, though the ledger
lists leaving ranks whose rows are nowhere else.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--tile-ranks", 1, "--deadline-seconds", 5])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:250")] + [("h1", "s:20:250")] * 3, {"NO_WAIT_REGION": "1"})
    lab.at(2)
    victim = f"aggregator{(lab.root() + 1) % 3}"
    lab.kill(victim)
    lab.at(6)
    lab.stop("agent-h1")
    if not CONTROL:
        lab.start(victim)
    return lab.outcome("no gap")


main(test)
