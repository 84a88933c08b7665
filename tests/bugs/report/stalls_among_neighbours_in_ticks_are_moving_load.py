#!/usr/bin/python3
"""In ticks, stalls that pass to a rank's neighbours are called extra work that moves, with advice to rebalance.

Trigger: a trace of 16 ranks in a ring that mark no steps. Ranks 2, 5, 8, 11 and 14 each stall once for 400 ms.
CONTROL=1 reads the same program with its steps marked.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

found = findings_of_kept("stalls_in_turn_in_steps" if CONTROL else "stalls_in_turn_in_ticks")
verdict({of["kind"] for of in found} == {"stalls"}, "stalls", [of["text"] for of in found])
