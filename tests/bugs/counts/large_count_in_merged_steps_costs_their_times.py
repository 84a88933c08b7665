#!/usr/bin/python3
"""A ring merges steps that are too quick for it. If a count passes its limit in their sum, the tick is a gap. It says
that a region got over 39 hours.

Promise: "If the steps of a tick pass it together, that count is unknown in the tick's block, and the times are saved"
    (docs/counts.md#counts).
Trigger: a count of 10^14 a step, in steps of under 0.5 ms. CONTROL=1 sets 10^9.
Cause: the recorder drops a piece in which any value is past the limit. Only sums of several pieces were mended.
"""
from lib.case import CONTROL, new_folder, verdict
from lib.orders import lines, trace

out, _ = trace(new_folder(), [f"r:1 h:{10**9 if CONTROL else 10**14} s:0:20000 s:1:500"],
               env={"LAGGARD_WINDOWS": "clock"})
gaps = [window for window in lines("windows", out) if window["state"] == "gap"]
verdict(not gaps, "the times of every tick", f"{sum(gap['steps'] for gap in gaps)} ticks in gaps")
