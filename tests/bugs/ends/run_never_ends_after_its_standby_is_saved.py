#!/usr/bin/python3
"""A run with a lost host never ends, and its roles never exit. Release 1.4.0 ends it after the deadline.

Promise: silent hosts are awaited for the deadline after the others end (docs/cluster.md#starting-the-roles).

Trigger: the lost host's rank was in a slow first step, and the deadline for its rows passes just after the other rank
has finished. In the control that rank still runs then.

Cause: the standby told of finished ranks as running, so the root took their end for one that came long before the last
word of a running rank.
"""
from lib import timetable
from lib.cluster import CONTROL, main, wait_for


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    steps = 400 if CONTROL else 170
    timetable.launch(lab, [("h0", f"s:100:{steps}"), ("h1", f"h:{100 * steps}:1")])
    lab.at(8)
    lab.kill("agent-h1")
    timetable.books(lab)
    has_ended = wait_for(lab.has_ended, 60, 1)
    return has_ended, f"expected an end within four deadlines; came {'one' if has_ended else 'none'}"


main(test)
