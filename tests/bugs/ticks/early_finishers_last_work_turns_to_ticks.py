#!/usr/bin/python3
"""A rank that finishes early, and takes a few seconds between its last step and its finish, turns the whole run to
ticks. The other ranks' equal steps are then in no window of their own, also those from before that rank left off.

Promise: a run keeps its steps if a rank finishes early, and if it works for less than two minutes after its last step
(docs/windows.md#when-the-clock-takes-over).

Trigger: of four ranks with steps of 100 ms, one ends 50 steps, writes its output for 5 s and finishes. The others end
300. In the control it finishes at once.

Cause: a finished rank's count of steps was dated at its end, so the lead that arose during its last work looked like
unequal steps.
"""
from lib import timetable
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    early = "s:100:50" if CONTROL else "s:100:50 h:5000:1"
    timetable.launch(lab, [("h0", early)] + [(host, "s:100:300") for host in ("h0", "h1", "h1")])
    timetable.books(lab)
    lab.await_end()
    about = timetable.info(lab)
    ticks = about["clock_steps"]
    return ticks == 0 and about["saved_steps"] == 300, (
        f"expected 300 steps and no tick; came {about['saved_steps'] - ticks} steps and {ticks} ticks")


main(test)
