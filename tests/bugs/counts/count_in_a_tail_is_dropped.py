#!/usr/bin/python3
"""A number that a rank adds after its last step is nowhere in the trace, and nothing says so. A known issue.

A rank adds 101 to `cells` in each of 20 steps and once more, and dies. The times that it added with the last are in
`tails`.

Promises: C2 (a count's sum is exact), B7 (nothing is lost silently).
Trigger: a count in a rank's tail. CONTROL=1 lets the rank finish, which makes a last step of it.
Cause: the list of a rank's tail kept only times.
"""
import json

from lib.case import CONTROL, new_folder, verdict
from lib.orders import lines, trace

out, _ = trace(new_folder(), ["r:1 s:20:20", "r:1 c:cells s:20:20 n:20:1" + " k" * (not CONTROL)])
total = sum(line["sum"] for line in lines("slowest", out, "--counts"))
info = lines("info", out)[0]
is_marked = info["gap_steps"] > 0 or "cells" in json.dumps({**info, "counts": None})
verdict(total == 21 * 101 or is_marked, "a sum of 2121, or the rest in `info`",
        f"{total}, and {'a' if is_marked else 'no'} word of more")
