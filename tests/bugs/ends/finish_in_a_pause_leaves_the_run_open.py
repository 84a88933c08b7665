#!/usr/bin/python3
"""A run that has lost a host never ends, if its other ranks finish while the aggregators are paused.

Promises: T1 (aggregators and agents exit once the end is saved), T3, and docs/cluster.md: a run stays open only if
the hosts of all ranks that still ran are lost.
Trigger: host h1 is lost at 3 s. All aggregators and h0's agent are paused from 8.5 s to 20 s (the aggregators alone
will often do), and h0's rank finishes at 10 s.
CONTROL=1 pauses nothing.
Cause: the root wakes to stale progress with a running rank, and sets heard_running_at_ to now. The finish that follows
is dated by the rank's clock, 10 s earlier, so ended_since in gave_up_on_last_rows is false for ever.
"""
import signal

from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster(flags=["--tile-ranks", 1, "--deadline-seconds", 8])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:100"), ("h1", "s:100:900")])
    lab.at(3)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    for seconds, number in ((8.5, signal.SIGSTOP), (20, signal.SIGCONT)):
        lab.at(seconds)
        for name in [] if CONTROL else ["aggregator0", "aggregator1", "aggregator2", "agent-h0"]:
            lab.signal(name, number)
    has_ended = wait_for(lab.has_ended, 35, 1)
    return has_ended, f"expected an end after the deadline of 8 s; the run {'ended' if has_ended else 'is still open'}"


main(test)
