#!/usr/bin/python3
"""With no fault, a rank that finished early turns the others' last steps into ticks, however much later they come.

Promise: docs/windows.md, "These runs never change: those in which a rank only finishes early".
Trigger: all ranks end 20 steps and write output for 7 s, in many calls. One then finishes, and the others end 100 more
steps. HANG=1 makes one of those 9 s long, which turns the run to the clock in the middle. CONTROL=1 writes for 3 s.
Cause: describe_tail() gives a finished rank `long_tail`, though its finish made a step of that time. The agent calls
forget_count() only once the schedule has changed, so the flag stays for the rest of the run. steps_have_ceased() then
holds at the run's end and in any call of over 6 s, and `steps_before_tail` is the finished rank's old count, so all
unsaved steps become ticks.
"""
import os

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    first = f"s:100:20 n:50:{60 if CONTROL else 140}"
    later = "s:100:60 l:9000:1 s:100:39" if os.environ.get("HANG") else "s:100:100"
    lab.launch([("h0", f"{first} {later}")] * 2 + [("h0", first)])
    lab.books()
    lab.await_end()
    cuts = [(cut["steps"], cut["cut"]) for cut in lab.lines("info", lab.run)[0]["cuts"]]
    return cuts == [(120, "steps")], f"expected the program's 120 steps; got {cuts}"


main(test)
