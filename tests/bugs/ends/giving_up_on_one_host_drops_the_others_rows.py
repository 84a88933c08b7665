#!/usr/bin/python3
"""A live root that gives up a lost host's last steps also makes a gap of a later block. Those steps need only ranks
whose rows are sealed on the stores, and which the root has read. It then ends the run and drops the segments.

Rank 0 finishes after step 259, ahead of the others, and its host is lost before it has sealed. So its last hundred
steps are rightly a gap. The other ranks finish 1,500 steps, and their host is given back as the manual says.

Promises: a known end makes no later gap (docs/groups.md#ranks-that-finish-or-die); a host that is given back loses no
rows, and a gap names the ranks that it lacked (docs/cluster.md).

Trigger: that loss. The deadline only stands for the usual 900 s. In the control both hosts are given back.

Cause: once the root gave up on rows, it ordered each further block at once, before the rows of that block could have
been sent.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 20])
    lab.roles_for("h0", "h1")
    lab.launch([("h1", "s:20:100 s:1:160")] + [("h0", "s:20:100 s:100:25 s:1:1375")] * 2,
               {"LAGGARD_WINDOWS": "steps"}, delay=2)
    lab.at(4.4)
    lab.stop("agent-h1") if CONTROL else lab.kill("agent-h1")
    lab.books()
    lab.stop("agent-h0")
    lab.await_end()
    gaps = [gap for gap in lab.gaps() if gap["first_step"] + gap["steps"] > 260]
    return not gaps, f"expected no gap from step 260 on; came {gap_text(gaps)}"


main(test)
