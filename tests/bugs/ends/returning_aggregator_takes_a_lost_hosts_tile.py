#!/usr/bin/python3
"""An aggregator comes back just after a host is lost, and gets its tile again. The leaf that it replaces had the only
copy of that host's unsaved steps, so they become a gap.

Promise: a lost host takes 1.3 s of steps (T13, README.md).
Trigger: the aggregator comes back as the host goes. With CONTROL=1 it stays away.
Cause: a tile stays for a silent host's sake, but a host counts as silent only 3.5 s after its loss.
"""
import shutil

from lib.cluster import CONTROL, SetUp, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=[f"a{i}" for i in range(5)], flags=["--tile-ranks", 2, "--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:600:36") for host in ("h0", "h0", "h1", "h1")])
    lab.at(3)
    if lab.root() != 0:
        raise SetUp("another aggregator is the root")
    lab.kill("aggregator2")  # It has the second tile.
    lab.at(15)
    if not CONTROL:
        lab.start("aggregator2")
    lab.kill("agent-h1")
    for rank in (2, 3):
        lab.ranks[rank].kill()
    shutil.rmtree(lab.rings("h1"))
    if not wait_for(lab.has_ended, 40, 0.5):
        raise SetUp("the run did not end")
    seconds = lab.saved_until()
    return seconds >= 12, f"expected 12 of the first 15 s; got {seconds:.1f}: {gap_text(lab.gaps())}"


main(test)
