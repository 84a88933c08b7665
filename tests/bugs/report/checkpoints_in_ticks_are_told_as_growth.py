#!/usr/bin/python3
"""In ticks, rank 0's regular checkpoint is imbalance that "grows and falls back", or two or three findings.

Trigger: traces of programs that mark no steps, and whose rank 0 writes at even intervals. Nothing climbs. CONTROL=1
reads a single spell.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

KEPT = ["like_teeth", "in_three_helpings", "with_a_lasting_rest", "in_ticks_that_double"]
names = ["spell_on_an_idle_host"] if CONTROL else [f"checkpoints_{name}" for name in KEPT]
came = [[(one["kind"], one["ranks"]) for one in findings_of_kept(name)] for name in names]
expected = [("overloaded", [1]) if CONTROL else ("periodic_work", [0])]
verdict(all(of == expected for of in came), "one finding on that rank in each", came)
