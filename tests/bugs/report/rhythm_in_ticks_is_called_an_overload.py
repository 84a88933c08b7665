#!/usr/bin/python3
"""In ticks, regular checkpoints and regular spells of slowness are an overload, with no period and no dates.

Trigger: traces of programs that mark no steps. In one, rank 0 writes after every 4 s. In the other, rank 2 is 50%
slower for 30 steps in every 60. CONTROL=1 reads the second with its steps marked.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

names = ["spells_in_steps"] if CONTROL else ["checkpoints_like_teeth", "spells_in_ticks"]
found = [findings_of_kept(name)[0] for name in names]
verdict(all(of["kind"] == "periodic_work" for of in found), "periodic work", [of["text"] for of in found])
