#!/usr/bin/python3
"""With no fault, a rank that only finishes early turns the run to the clock, if the run had one long step shortly
before.

Trigger: all ranks end equal steps of 0.1 s, one of which takes 8 s (a checkpoint). One rank finishes two steps
later. The others' next hundred steps, and the long one itself, are saved only as ticks. CONTROL=1 has no long step.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    start = "s:100:6" if CONTROL else "s:100:5 l:8000:1"
    lab.launch([("h0", f"{start} s:100:200")] * 3 + [("h0", f"{start} s:100:2")])
    lab.books()
    lab.await_end()
    cuts = lab.lines("info", lab.run)[0]["cuts"]
    return all(cut["cut"] == "steps" for cut in cuts), "expected the program's 206 steps; got " + ", ".join(
        f"{cut['steps']} by {cut['cut']}" for cut in cuts
    )


main(test)
