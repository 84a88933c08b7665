#!/usr/bin/python3
"""With no fault, a rank that only finishes early after one long step still turns the run to the clock.

Promise: docs/windows.md, "These runs never change: those in which a rank only finishes early".
Trigger: all ranks end 40 steps of 25 ms and a checkpoint of 8 s. One then finishes, and the others end six more such
steps. The checkpoint and all after it are saved as ticks. With SECOND=1 they go on, with a second checkpoint and
more steps. CONTROL=1 has no long steps.
Cause: the fix of early_finish_turns_to_clock measures the leader's steps from the root's first sight of the finish.
If the quick steps all came before that sight, one_has_ended_apart() prices them at the mean that the long step raised.
"""
import os

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    checkpoint = "s:25:1" if CONTROL else "l:8000:1"
    start = f"s:25:40 {checkpoint}"
    more = f"{checkpoint} s:25:200" if os.environ.get("SECOND") else ""
    lab.launch([("h0", f"{start} s:25:6 {more}")] * 3 + [("h0", start)])
    steps = lab.books()[0]["steps"]
    lab.await_end()
    cuts = lab.lines("info", lab.run)[0]["cuts"]
    came = ", ".join(f"{cut['steps']} by {cut['cut']}" for cut in cuts)
    return all(cut["cut"] == "steps" for cut in cuts), f"expected the program's {steps} steps; got {came}"


main(test)
