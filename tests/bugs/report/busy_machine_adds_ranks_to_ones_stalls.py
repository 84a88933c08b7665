#!/usr/bin/python3
"""Rank 2 alone lags five times, in ticks and among neighbours. The report names ranks 2 and 3.

Trigger: the machine was busy, and delayed rank 3 a little too. CONTROL=1 reads a run in which it did not.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

found = findings_of_kept("one_ranks_stalls_alone" if CONTROL else "one_ranks_stalls_on_a_busy_machine")
verdict([one["ranks"] for one in found[:1]] == [[2]], "stalls of rank 2 alone", [one["text"] for one in found])
