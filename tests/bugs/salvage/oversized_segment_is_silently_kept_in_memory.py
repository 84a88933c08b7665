#!/usr/bin/python3
"""A finished rank with over 128 MiB unsaved is "sealed", but its segment goes to no store and no disk, and nothing says
so.

Promise: G2 (agents seal rows 5 s after their last rank ends, so "you need do nothing"). The spec says that such rows
"can only go to disk", but they do so only after SIGTERM.
Trigger: a large ring, and a rank that finishes far ahead of another. CONTROL=1 takes a tenth of the steps.
Cause: a segment too large for a message was not sent, and the disk was used only after a request to stop.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.orders import launch


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    ranks = launch(lab, [("h0", "r:1000 s:500:160"), ("h1", f"r:1000 s:0:{5000 if CONTROL else 50000}")],
                   {"LAGGARD_WINDOWS": "steps", "LAGGARD_RING_BYTES": "400000000"})
    ranks[1].wait()
    if not wait_for(lambda: "sealed" in lab.log("agent-h1"), 45):
        raise SetUp("nothing was sealed")

    def is_durable():
        return len(list(lab.folder.glob("data*/segments/run@*"))) >= 2 or bool(list(lab.folder.glob("run.rows/1-*")))

    right = wait_for(is_durable, 25)
    print(lab.log("agent-h1"))
    return right, f"expected the sealed rows on two stores or on disk; came {'that' if right else 'no copy after 25 s'}"


main(test)
