#!/usr/bin/python3
"""A second job under a live run's name takes the run at its next change of root, and nothing more is saved.

Trigger: roles started by hand. A job is submitted twice, so that a second aggregator and agent run on another host
with the same run name. The first job's aggregator is then stopped for 3 s. With three aggregators and a kill of the
root, it is a race, which the stranger won in one of three. EARLY=1 has this happen before the first block: the
second job is then saved in the first one's place.
CONTROL=1 starts no second job.
"""
import os
import signal
import time

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for

EARLY = os.environ.get("EARLY") == "1"


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 64 if EARLY else 16])
    lab.roles_for("h0")
    lab.launch([("h0", "s:200:100")] * 2)
    first = dict(lab.ranks)
    lab.at(1)
    if not EARLY and not wait_for(lab.settled, 20):
        raise SetUp("the first job saved nothing")
    if not CONTROL:
        own = ["--cluster", lab.file, "--aggregators", f"{lab.host('other')}:7100"]
        lab.start("other-aggregator", "other", [lab.laggard, "aggregator", *own, "--index", 0, *lab.flags])
        lab.start("other-agent", "other", [lab.laggard, "agent", *own, "--rings", lab.rings("other")])
        lab.launch([("other", "s:200:70")] * 2)
    time.sleep(2)
    lab.signal("aggregator0", signal.SIGSTOP)
    time.sleep(3)
    lab.signal("aggregator0", signal.SIGCONT)
    lab.ranks = first
    lab.books()
    has_ended = wait_for(lab.has_ended, 20, 0.5)
    return (
        has_ended and lab.settled() == 100 and not lab.gaps(),
        (
            f"expected the first job's 100 steps; got {lab.settled()}, {gap_text(lab.gaps())}"
            f"{'' if has_ended else ', and no end'}"
        ),
    )


main(test)
