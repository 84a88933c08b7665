#!/usr/bin/python3
"""With ranks placed in turn and a modest budget, a finished host is waited for again, and the rest is a gap.

Trigger: 200 ranks alternate between two hosts, with a budget of 500 kB, of which the run needs a fiftieth. One
host's ranks finish, and its agent gets SIGTERM. Later the root is killed and restarted.
CONTROL=1 places the ranks in two blocks.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 8, "--block-steps", 16, "--budget", "500kB"])
    lab.roles_for("h0", "h1")
    leaves = [rank >= 100 if CONTROL else rank % 2 == 1 for rank in range(200)]
    lab.launch([("h1", "s:250:12") if early else ("h0", "s:250:100") for early in leaves], delay=4)
    for rank in range(200):
        if leaves[rank]:
            lab.ranks[rank].wait()
    lab.stop("agent-h1")
    lab.at(15)
    lab.restart_root()
    lab.books()
    lab.await_end()
    used = lab.lines("runs")[-1]["bytes"]
    return not lab.gaps(), f"expected no gap; got {gap_text(lab.gaps())[:60]}, with {used} bytes used"


main(test)
