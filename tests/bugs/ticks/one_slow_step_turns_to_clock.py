#!/usr/bin/python3
"""With no fault, a rank that is only slow in one step turns the run to the clock for good.

Promise: docs/windows.md, "These runs never change: those in which a rank only finishes early, dies, or is slow in one
step".
Trigger: four ranks of one program have a wait region and end 300 equal steps of 0.1 s. In step 30, one rank stalls
for 8 s. The others do not wait for it, and it then goes on at their pace. CONTROL=1 has no stall.
Cause: steps_have_parted() spares the rank only while `followed` is zero. Once it ends its next step, the lead that the
one stall made counts as a lead that grows, since apart_sample_ is from the stall's start. The counts never become
equal again, so the stalled step and all later ones are saved as ticks.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:300")] * 3 + [("h0", "s:100:300" if CONTROL else "s:100:30 l:8000:1 s:100:269")])
    lab.books()
    lab.await_end()
    cuts = lab.lines("info", lab.run)[0]["cuts"]
    stalls = [(s["worst_rank"], s["first_step"]) for s in lab.lines("stragglers", lab.run) if s["ns"] > 7e9]
    came = ", ".join(f"{cut['steps']} by {cut['cut']}" for cut in cuts)
    return (
        all(cut["cut"] == "steps" for cut in cuts),
        f"expected the program's 300 steps; got {came}, and these stalls of 8 s (rank, step): {stalls}",
    )


main(test)
