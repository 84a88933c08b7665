#!/usr/bin/python3
"""In a small budget, finished ranks that were dealt to hosts in turn are waited for again, and the rest is a gap.

Trigger: 96 ranks lie on two hosts in turn. One host's finish early, and its agent gets SIGTERM. Then the root is
restarted. CONTROL=1 has the usual budget.
"""
from lib.cluster import CONTROL, gap_text, main, wait_for


def test(lab):
    lab.cluster(flags=["--budget", "1GB" if CONTROL else "100kB", "--expected-steps", 150, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:200:150"), ("h1", "s:200:10")] * 48, {"NO_WAIT_REGION": "1"}, delay=2)
    lab.at(5)
    lab.stop("agent-h1")
    lab.at(20)
    lab.restart_root()
    lab.books()
    has_ended = wait_for(lab.has_ended, 40, 0.5)
    gaps = lab.gaps()
    return has_ended and not gaps, f"expected the whole run; got {lab.settled()} steps with {gap_text(gaps)}"


main(test)
