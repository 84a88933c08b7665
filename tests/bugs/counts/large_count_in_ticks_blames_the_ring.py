#!/usr/bin/python3
"""A count that passes its limit only in a tick's sum costs all the times, and the gaps blame a full ring.

A rank sets a count to 10^14 operations a step, which is allowed, and ends a step each 2 ms. The clock cuts the windows.
A third to a half of the ticks are gaps with the cause `ring_full`, "a recorder's ring was full", and `run` says the
same. The ring is almost empty, so a larger one does not help, and nothing points to the count.

Promise: T6 (a gap has its true cause). The manual allows the gap, but not its cause.
Trigger: the steps of a tick together pass 2^47 - 1 in a count. CONTROL=1 sets 10^9.
Cause: a row with a value past the limit was left out, like one without room.
"""
from lib.case import CONTROL, new_folder, verdict
from lib.orders import lines, trace

out, _ = trace(new_folder(), [f"r:1 h:{10**9 if CONTROL else 10**14} s:2:500"], env={"LAGGARD_WINDOWS": "clock"})
windows = lines("windows", out)
blamed = sum(window["steps"] for window in windows if window.get("reason") == "ring_full")
verdict(blamed == 0, "no `ring_full` gap from 500 steps of three values",
        f"{blamed} of {sum(window['steps'] for window in windows)} ticks in such gaps")
