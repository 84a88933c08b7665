#!/usr/bin/python3
"""One host is lost just before the job's end, and the other is given back. While the root waits for the lost one, an
aggregator restarts. The deadline marks all steps, but the run never ends, and its aggregators stay.

Promises: T15 (silent hosts are awaited only so long after the others end), T1 (aggregators exit).
Trigger: an aggregator that is not the root is killed, and started again 2 s later, with a deadline of over 15 s.
    CONTROL=1 leaves it alone.
Cause: its return begins the wait for the end anew, so the deadline's gap comes first and settles the segments. The
    root ends a run only while some ended rank is in touch, and those whose segments have gone are not.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster(flags=["--block-steps", 8, "--deadline-seconds", 20])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:40") for host in ("h0", "h0", "h1", "h1")])
    if not wait_for(lambda: lab.settled() >= 16, 20):
        raise SetUp("nothing was saved")
    lab.kill("agent-h0")
    lab.books()
    lab.stop("agent-h1")
    if not CONTROL:
        lab.at(14)
        other = f"aggregator{(lab.root() + 1) % 3}"
        lab.kill(other)
        lab.at(16)
        lab.start(other)
    has_ended = wait_for(lab.has_ended, 34, 0.5)
    got = "one" if has_ended else lab.ask("status").stdout
    return has_ended, f"expected an end 20 s after the last change; got {got}"


main(test)
