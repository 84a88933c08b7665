#!/usr/bin/python3
"""A count that passes its limit only in a tick's sum makes that tick a gap, although its times are sound.

Promise: a count changes no region's bound (docs/counts.md#what-a-count-means).
Trigger: the steps of a tick together pass 2^47 - 1 in a count. CONTROL=1 sets 10^9.
Cause: a row could not mark one value as unknown.
"""
from lib.case import CONTROL, new_folder, verdict
from lib.orders import lines, trace

out, _ = trace(new_folder(), [f"r:1 h:{10**9 if CONTROL else 10**14} s:0:20 s:1:500"],
               env={"LAGGARD_WINDOWS": "clock"})
lost = sum(window["steps"] for window in lines("windows", out) if window["state"] == "gap")
verdict(lost == 0, "the times of every tick", f"{lost} ticks in gaps")
