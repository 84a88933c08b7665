#!/usr/bin/python3
"""A host is lost while one of its ranks is in a slow first step, and another of them has finished. The whole run is
then a gap. Release 1.4.0 saves all of it up to the loss.

Promise: a lost host takes no more than its last seconds (docs/windows.md#when-the-clock-takes-over).

Trigger: the rank that has finished is on the lost host. In the control it is on the other.

Cause: an agent left ended ranks out of the standby, though it seals nothing while another of its ranks runs.
"""
from lib import timetable
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    timetable.launch(lab, [("h0", "s:100:300"), ("h1", "h:30000:1"), ("h0" if CONTROL else "h1", "s:100:50")])
    lab.at(20)
    lab.kill("agent-h1")
    timetable.books(lab)
    lab.await_end(50)
    saved = sum(w["wall_ns"] for w in lab.windows() if w["state"] == "saved") / 1e9
    return saved >= 15, f"expected all but the last seconds of 20 s; came {saved:.1f} s, and {gap_text(lab.gaps())}"


main(test)
