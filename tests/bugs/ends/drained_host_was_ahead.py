#!/usr/bin/python3
"""A host that finished some steps ahead is given back with SIGTERM, and one failover makes the rest of the run a
gap.

Trigger: two ranks finish their 40 steps at second 4, and their agent gets SIGTERM. The others pass step 41 at
second 10.3, while it still waits, but it exits at second 12 with its last steps unsaved. Then the root is
restarted.
CONTROL=1 leaves the root alone.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:250:70")] * 2 + [("h1", "s:100:40")] * 2, {"NO_WAIT_REGION": "1"})
    for rank in (2, 3):
        lab.ranks[rank].wait()
    lab.stop("agent-h1")
    lab.at(13)
    before = lab.settled()
    if not CONTROL:
        lab.restart_root()
    return lab.outcome(f"the whole run, as ranks 2-3 had finished after 40 steps and {before} were saved")


main(test)
