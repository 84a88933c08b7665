#!/usr/bin/python3
"""A second job under a run's name is saved in its place, if the first has saved no step and its aggregator is away.

Trigger: roles started by hand. The first job's aggregator is stopped for 15 s before its first block, while a second
job with an aggregator of its own runs. CONTROL=1 starts no second job.
"""
import signal
import time

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    lab.launch([("h0", "s:200:100")] * 2)
    first = dict(lab.ranks)
    if not wait_for(lambda: any(run.get("records") for run in lab.lines("runs")), 10):
        raise SetUp("the first job saved no header")
    lab.signal("aggregator0", signal.SIGSTOP)
    if not CONTROL:
        own = ["--cluster", lab.file, "--aggregators", f"{lab.host('other')}:7100"]
        lab.start("other-aggregator", "other", [lab.laggard, "aggregator", *own, "--index", 0])
        lab.start("other-agent", "other", [lab.laggard, "agent", *own, "--rings", lab.rings("other")])
        lab.launch([("other", "s:100:70")] * 2)
    time.sleep(15)
    lab.signal("aggregator0", signal.SIGCONT)
    lab.ranks = first
    lab.books()
    has_ended = wait_for(lab.has_ended, 30, 0.5)
    return (has_ended and lab.settled() == 100 and not lab.gaps(),
            f"expected the first job's 100 steps; got {lab.settled()}, {gap_text(lab.gaps())}")


main(test)
