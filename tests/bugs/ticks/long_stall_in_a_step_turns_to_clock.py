#!/usr/bin/python3
"""With no fault, one rank's long stall in one step turns a run with steps of 3 s to the clock.

Promise: docs/windows.md, "These runs never change: those in which a rank only finishes early, dies, or is slow in one
step".
Trigger: four ranks end steps of 3 s, with calls all through them. Near the end of step 4, rank 1 stalls for 35 s in one
call, and the others wait for it. CONTROL=1 stalls for 20 s.
Cause: describe_tail() sets `long_tail` for calls in 32 ticks, which any usual step of over 2.6 s has in a young run,
and then counts the stall itself as the tail's length. The calls lasted no longer than an ordinary step.
"""
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0")
    step, stall = "n:20:149 s:20:1 ", 20000 if CONTROL else 35000
    ranks = [f"{step * 4} n:20:145 {kind}:{stall}:1 s:20:1 {step * 4}" for kind in "ihii"]
    lab.launch([("h0", phases) for phases in ranks])
    lab.books()
    lab.await_end()
    cuts = [(cut["steps"], cut["cut"]) for cut in lab.lines("info", lab.run)[0]["cuts"]]
    stalls = [(s["worst_rank"], s["first_step"], round(s["ns"] / 1e9)) for s in lab.lines("stragglers", lab.run)]
    return cuts == [(9, "steps")], f"expected 9 steps; got {cuts}, and the stalls (rank, step, seconds) {stalls[:4]}"


main(test)
