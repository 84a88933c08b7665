#!/usr/bin/python3
"""A host is lost just before the job's end, and the other is given back. While the root waits for the lost one, it
fails, and another aggregator takes over. The run never ends.

Promise: silent hosts are awaited for 900 s after the others end, or until the deadline (T15), and aggregators exit
    once the end is saved (T1).
Trigger: the root is killed 11 s after the last rank's end, which CONTROL=1 leaves out.
Cause: a new root takes it that running ranks were heard until just before its election. Endings that are older
    then say nothing of the job's end.
"""
from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(flags=["--block-steps", 8, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:50:100") for host in ("h0", "h1")])
    if not wait_for(lambda: lab.settled() >= 48, 20):
        raise SetUp("nothing was saved")
    lab.kill("agent-h1")
    lab.books()
    lab.at(13)
    lab.stop("agent-h0")
    lab.at(16)
    if lab.has_ended():
        raise SetUp("the root did not wait")
    if not CONTROL:
        lab.kill(f"aggregator{lab.root()}")
    has_ended = wait_for(lab.has_ended, 35, 0.5)
    return has_ended, f"expected an end; got {gap_text(lab.gaps())}, and {'an' if has_ended else 'no'} end"


main(test)
