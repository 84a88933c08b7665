#!/usr/bin/python3
"""With no fault, a program with equal steps of 10 s, mostly in one solver call, has its first steps saved as ticks.

Promise: docs/windows.md, "If all processes mark the same steps at an ordinary pace, the trace's steps are the
program's", and a program that marks no step turns to the clock only after `first_step_seconds` (120).
Trigger: each of two steps has 2 s of short calls and then one call of 8 s. SLOW=1 has four calls of 1.5 s and one of
9 s, which only the newer rule for slow tails catches. CONTROL=1 has the 8 s in two calls.
Cause: `longest_step_ns` is zero until the second step has ended, so describe_tail() takes any 5 s of the first two
steps for a tail, and 6 s without a call for its hang. The way back then needs three more steps.
"""
import os

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    short, long = ("n:1500:4", 9000) if os.environ.get("SLOW") else ("n:20:100", 8000)
    step = f"{short} n:{long / 2}:1 s:{long / 2}:1 " if CONTROL else f"{short} s:{long}:1 "
    lab.launch([("h0", step * 2)] * 3)
    lab.books()
    lab.await_end()
    cuts = [(cut["steps"], cut["cut"]) for cut in lab.lines("info", lab.run)[0]["cuts"]]
    return cuts == [(2, "steps")], f"expected the program's 2 steps; got {cuts}"


main(test)
