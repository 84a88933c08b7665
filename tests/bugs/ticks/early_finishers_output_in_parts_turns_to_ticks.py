#!/usr/bin/python3
"""A rank that finishes early turns the whole run to ticks, if its last work takes over 5 s and makes calls. The other
ranks' equal steps are then in no window of their own, also those from before that rank left off.

Promise: a run keeps its steps if a rank finishes early, and if it works for less than two minutes after its last step.
One that stops marking steps but goes on making calls brings ticks after 120 s
(docs/windows.md#when-the-clock-takes-over).

Trigger: of four ranks with steps of 100 ms, one ends 50 steps, writes its output in 100 parts of 100 ms, and finishes.
The others end 250. In the control it writes for as long in one part.

Cause: `judge_running` takes a rank that has made calls for 5 s since its last step for a server, although it had
ended the same steps as the others until then.
"""
from lib import timetable
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    early = "s:100:50 h:10000:1" if CONTROL else "s:100:50 n:100:100"
    timetable.launch(lab, [("h0", early)] + [(host, "s:100:250") for host in ("h0", "h1", "h1")])
    timetable.books(lab)
    lab.await_end()
    about = timetable.info(lab)
    ticks = about["clock_steps"]
    return ticks == 0 and about["saved_steps"] == 250, (
        f"expected 250 steps and no tick; came {about['saved_steps'] - ticks} steps and {ticks} ticks")


main(test)
