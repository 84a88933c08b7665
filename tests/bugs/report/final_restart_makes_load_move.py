#!/usr/bin/python3
"""A fixed load and a final restart file are called "Moving load".

The kept trace is of FESOM2 on four ranks, in ticks. Ranks 2-3 are heavy while it steps, and rank 0 writes a restart
file in the last 0.2 s. No load moves.

Promise: who fell behind, and when, is a fact (docs/reading.md).
Trigger: plain use. With CONTROL=1 only the ticks before the restart file are read.
Cause: one stop of a path on other ranks was enough for the load to move.
"""
from lib.answers import CONTROL, kept, report, verdict

findings = report(kept("fesom_restart"), *["--steps", "0-215"] * CONTROL)["findings"]
found = [(of["title"], of["ranks"]) for of in findings]
verdict(("Overloaded", [2, 3]) not in found or any(of["path"] for of in findings), "ranks 2-3, and no load that moves",
        found)
