#!/usr/bin/python3
"""A rank finishes early after 5 s of last work. If the others end within 5 s after it, the whole run is saved as ticks,
and none of its equal steps has a window.

Promise: a run keeps its steps if a rank finishes early, and if it works for less than two minutes after its last step
(docs/windows.md#when-the-clock-takes-over).

Trigger: the others end 140 steps of 100 ms, and that rank 50. In the control the others end 250.

Cause: a run that was over turned to ticks before anyone asked whether the rank had finished early.
"""
from lib import timetable
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    steps = 250 if CONTROL else 140
    timetable.launch(lab, [("h0", "s:100:50 h:5000:1")] + [(host, f"s:100:{steps}") for host in ("h0", "h1")])
    timetable.books(lab)
    lab.await_end()
    about = timetable.info(lab)
    ticks = about["clock_steps"]
    return ticks == 0, f"expected {steps} steps and no tick; came {about['saved_steps'] - ticks} and {ticks} ticks"


main(test)
