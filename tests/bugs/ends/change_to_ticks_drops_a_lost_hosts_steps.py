#!/usr/bin/python3
"""If steps get very short just after a host is lost, the run turns to ticks and throws away the whole steps that the
leaf holds. The lost host cannot send them again, so the whole unsaved block becomes a gap.

Promise: a lost host takes 1.3 s of steps (docs/cluster.md#the-beat), and a change between steps and ticks loses no
time (docs/windows.md).

Trigger: a host with no store or aggregator is lost after 40 steps of 0.5 s. The other ranks then rush through their
remaining steps, as when each exchange returns an error at once. In the control they keep their pace.

Cause: a change to ticks began at the last settled step, and leaves dropped the whole steps after it.
"""
from lib import timetable
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 15])  # Only to shorten the wait for the end.
    lab.roles_for("h0", "h1")
    survivor = "s:500:50" if CONTROL else "s:500:41 q:1:100000"
    timetable.launch(lab, [("h0", survivor)] * 2 + [("h1", "s:500:44")] * 2)
    lab.at(20.1)
    lab.cut("h1", None)
    lab.cut(None, "h1")
    lab.kill("agent-h1")
    timetable.books(lab)
    lab.await_end(70)
    saved = sum(w["wall_ns"] for w in lab.windows() if w["state"] == "saved") / 1e9
    return saved >= 17, f"expected all but the last 1.3 s of 20 s; came {saved:.1f} s, and {gap_text(lab.gaps())}"


main(test)
