#!/usr/bin/python3
"""A host is lost while one of its ranks is in a slow first step, and the aggregators are restarted in good order 15 s
later. The whole run is then a gap. Release 1.4.0 has saved all of it up to the loss.

Promises: a lost host takes no more than its last seconds (docs/windows.md#when-the-clock-takes-over), and an
aggregator saves what is whole on SIGTERM (docs/cluster.md#failures).

Trigger: that restart. The control has none. The deadline only shortens the wait for the end.

Cause: the standby was only in the leaves' memory, and was saved only once rows were given up.
"""
from lib import timetable
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 22])
    lab.roles_for("h0", "h1")
    timetable.launch(lab, [("h0", "s:100:550"), ("h1", "h:55000:1")])
    lab.at(20)
    lab.kill("agent-h1")
    lab.at(35)
    for index in range(0 if CONTROL else 3):
        lab.stop(f"aggregator{index}")
        lab.start(f"aggregator{index}")
    timetable.books(lab)
    lab.await_end(70)
    saved = sum(w["wall_ns"] for w in lab.windows() if w["state"] == "saved") / 1e9
    return saved >= 15, f"expected all but the last seconds of 20 s; came {saved:.1f} s, and {gap_text(lab.gaps())}"


main(test)
