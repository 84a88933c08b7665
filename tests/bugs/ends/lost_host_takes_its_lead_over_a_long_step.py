#!/usr/bin/python3
"""A host that is lost while it is over 128 steps ahead of a rank in a long step takes the rest of its lead with it.

Promise: a lost host takes the steps since the last look with it (docs/cluster.md#the-beat).
Trigger: rank 0 is 20 s in one step, and rank 1 steps on until its host is lost. In the control it is 80 steps ahead.
Cause: a leaf held two blocks of steps.
"""
import shutil

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:20 l:20000:1 f:5:400"), ("h1", "s:50:600")], {"LAGGARD_WINDOWS": "steps"})
    lost_at = 5 if CONTROL else 18
    lab.at(lost_at)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.ranks[0].wait()
    lab.await_end()
    seconds = sum(line["of"].get(1, 0) for line in lab.exact("work")) / 1e9
    return seconds >= lost_at - 3, f"expected most of {lost_at} s; came {seconds:.1f} s, and {gap_text(lab.gaps())}"


main(test)
