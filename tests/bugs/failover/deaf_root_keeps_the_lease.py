#!/usr/bin/python3
"""A root that reaches only the stores holds the run for good, if its standby was down when it first stepped down.

Trigger: the root's host loses its links to the agent's and the standby's hosts, but not to the stores. The standby
is down at that moment, and starts again 12 s later, with good links to the stores and the agent.
CONTROL=1 starts the standby again just before the links break.
"""
import time

from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0", "a1"], flags=["--block-steps", 16])
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:900")] * 2)
    if not wait_for(lambda: lab.settled() > 0, 20):
        raise SetUp("the run did not begin")
    root = lab.root()
    standby = f"aggregator{1 - root}"
    lab.kill(standby)
    if CONTROL:
        lab.start(standby)
        time.sleep(2)
    for other in ("h0", f"a{1 - root}"):
        lab.cut(f"a{root}", other)
        lab.cut(other, f"a{root}")
    if not CONTROL:
        time.sleep(12)
        lab.start(standby)
    before, since = lab.settled(), time.monotonic()
    resumed = wait_for(lambda: lab.settled() > before + 32, 35, 0.5)
    took = time.monotonic() - since
    return resumed, (
        "expected the standby to take over; "
        + (f"it did after {took:.1f} s" if resumed else f"nothing was saved for {took:.0f} s")
    )


main(test)
