#!/usr/bin/python3
"""A program marks no steps. A host is lost after 14 s, and the other rank finishes. Ten seconds later the aggregator
is killed and restarted. The whole run is then a gap.

Promise: a lost host "takes no more than its last seconds with it" (docs/windows.md#when-the-clock-takes-over).

Trigger: SIGKILL. The control sends SIGTERM.

Cause: with roles that were started by hand, BlockClock::copies_may_go (src/tree/root/block_clock.cc) leaves the standby
in the leaves' memory until the deadline, by default for 900 s after all other ranks have ended without a step.
"""
import shutil

from lib.cluster import CONTROL, gap_text, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "n:50:300") for host in ("h0", "h1")])
    lab.at(14)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.ranks[0].wait()
    wait_for(lambda: lab.settled() > 0, 10, 0.5)
    (lab.stop if CONTROL else lab.kill)("aggregator0")
    lab.start("aggregator0")
    lab.await_end()
    turns = sum(line["of"].get(1, 0) for line in lab.exact("count")) // 10**6
    return turns >= 100, f"expected most of the lost rank's 280 turns; came {turns}, and {gap_text(lab.gaps())}"


main(test)
