#!/usr/bin/python3
"""Once low ranks have ended, `slowest --counts` gives short lists, and leaves saved steps out altogether.

Ranks 0-9 of 24 finish after 10 steps. The other 14 go on for 30, and count only in the first 20. For the last 10 saved
steps the count has no line at all, where its sum is 0, so a reader takes them for gaps. Python's `count_summary` and
`largest` have the same source. With fewer ended ranks the lists have under ten places though more ranks are left.

Promises: C2 (the sum and the ten largest are exact for each window), C8; docs/spec/json-output.md ("gaps have no
line", "a list is shorter than ten once fewer are left").
Trigger: ended ranks, and a step in which under ten ranks have a number above zero. CONTROL=1 lets no rank finish early.
Cause: absent ranks were dropped from a stored list, and their places were not filled.
"""
from lib.case import CONTROL, new_folder, verdict
from lib.orders import lines, trace

whole = "r:1 c:cells s:20:20 z s:20:10"
out, _ = trace(new_folder(), [whole if CONTROL or rank >= 10 else "r:1 c:cells s:20:10" for rank in range(24)],
               env={"LAGGARD_WINDOWS": "steps"})
saved = sum(window["state"] == "saved" for window in lines("windows", out))
full = sum(len(line["ranks"]) == 10 for line in lines("slowest", out, "--counts"))
verdict(full == saved == 30, "a list of ten for each of 30 saved steps", f"{full} lists for {saved} saved steps")
