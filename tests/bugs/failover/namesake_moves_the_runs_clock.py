#!/usr/bin/python3
"""An aggregator of another job with the same name and secret puts a run's clock forward for good, by its calendar's
error.

Promises: T10 (setting calendars changes no duration), T2.
Trigger: a second job has its own stores, a calendar that is an hour ahead, and the address of this run's absent second
aggregator. This run's own aggregator pauses for 5 s, so the agent asks that one. CONTROL=1 gives it a right calendar.
Cause: agents and aggregators heard the clock of any message that came under their run's name.
"""
from lib.cluster import CONTROL, main
from lib.kept import meet_namesake


def test(lab):
    meet_namesake(lab, "n:20:1000", "clock", "s:2000:40", seconds_ahead=0 if CONTROL else 3600)
    lab.await_end()
    seconds = sum(window["wall_ns"] for window in lab.windows() if window["state"] == "saved") / 1e9
    return 10 < seconds < 60, f"expected a run of about 20 s; came one of {seconds:.0f} s"


main(test)
