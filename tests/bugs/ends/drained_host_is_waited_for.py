#!/usr/bin/python3
"""A host whose ranks have finished is given back with SIGTERM, and one failover then makes the rest of the run a
gap.

Trigger: as in finished_ranks_forgotten, but steps take 4 s. Two ranks finish after two steps, and their agent gets
SIGTERM at once. All their rows are saved, and it stays for 8 s, in which two more steps become whole. Then the root
is restarted before the next block.
CONTROL=1 leaves the root alone.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:4000:7")] * 2 + [("h1", "s:4000:2")] * 2)
    for rank in (2, 3):
        lab.ranks[rank].wait()
    lab.stop("agent-h1")
    lab.at(19)
    before = lab.settled()
    if not CONTROL:
        lab.restart_root()
    return lab.outcome(f"the whole run, as ranks 2-3 had finished after 2 steps and {before} were saved")


main(test)
