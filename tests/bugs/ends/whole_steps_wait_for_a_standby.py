#!/usr/bin/python3
"""After a host is lost, 128 whole steps stay unsaved in a leaf until the deadline, and go when that leaf is killed.

Promises: a lost host takes 1.3 s of steps, and a killed aggregator costs no data (docs/cluster.md#failures).

Trigger: rank 0 makes calls for 12 s without a step, while rank 1 steps on, and its host is lost meanwhile. Rank 0 then
catches up, and the aggregator is killed 11 s later. In the control that long step makes no calls, so has no standby.

Cause: `ScheduleKeeper::must_keep_standby` saves no step while a rank is silent, and the standby is not saved either.
"""
import shutil

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0", "h1")
    start, slow = "s:50:20 l:3000:1 s:50:20", "l:12000:1" if CONTROL else "n:20:600"
    lab.launch([("h0", f"{start} {slow} f:10:5000"), ("h1", f"{start} s:50:500")])
    lab.at(14.5)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.at(30)
    lab.restart_root()
    lab.at(36)
    lab.stop("aggregator0")
    until = lab.saved_until()
    return until > 10, f"expected over 10 of the lost host's 14.5 s; came a trace of {until:.1f} s"


main(test)
