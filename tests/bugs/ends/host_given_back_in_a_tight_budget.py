#!/usr/bin/python3
"""With small rings and a tight budget, giving back a host makes the root spin, and nothing more is saved.

Trigger: no fault. One host's ranks end 8 steps, work for 5 s more and finish. Its agent gets SIGTERM while the
others work on without steps.
CONTROL=1 leaves the agent running.
"""
from lib.cluster import CONTROL, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8, "--budget", 7000, "--expected-seconds", 60])
    lab.roles_for("h0", "h1")
    lab.launch(
        [("h0", "s:1000:8 n:1000:20")] * 48 + [("h1", "s:1000:8 n:1000:5")] * 24,
        {"MORE_REGIONS": "37", "LAGGARD_RING_BYTES": "24000"},
        2,
    )
    lab.at(14)
    if not CONTROL:
        lab.stop("agent-h1")
    lab.books()
    has_ended = wait_for(lab.has_ended, 10, 0.5)
    return has_ended, f"expected the run to end; it has {lab.settled()} steps, and {gap_text(lab.gaps())}"


main(test)
