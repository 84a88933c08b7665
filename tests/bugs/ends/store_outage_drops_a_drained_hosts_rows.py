#!/usr/bin/python3
"""An outage of two stores makes a healthy aggregator throw away a drained host's last steps.

Promises: T3, T5, and docs/cluster.md: such steps "wait in their leaf", and are lost only beyond 128 MB, "if it fails or
the run turns to ticks". With two stores lost, "saving stops, and later resumes".
Trigger: host h1's ranks finish far ahead, and its agent gets SIGTERM and exits. Then two stores are paused for 6 s,
four times, since it is a race. No aggregator fails. CONTROL=1 leaves the agent alone.
Cause: when the stores return, another aggregator may win the lapsed lease. It takes the old root for dead (Liveness's
constructor), so that one's tiles move at once, and OwnedNodes::reassign() forgets their rows.
"""
import signal

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(flags=["--tile-ranks", 1, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:200:250")] + [("h1", "s:20:250")] * 3, {"NO_WAIT_REGION": "1"})
    lab.at(6)
    if not CONTROL:
        lab.stop("agent-h1")
    for begin in range(14, 46, 9):
        for seconds, number in ((begin, signal.SIGSTOP), (begin + 6, signal.SIGCONT)):
            lab.at(seconds)
            lab.signal("store0", number)
            lab.signal("store1", number)
    is_right, line = lab.outcome("no gap")
    return is_right, f"{line}; the last root is aggregator {lab.root()}"


main(test)
