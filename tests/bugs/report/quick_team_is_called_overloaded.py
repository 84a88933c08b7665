#!/usr/bin/python3
"""In an ensemble, the team that finishes first is "overloaded", with a larger saving than the one slow rank.

Trigger: a trace of two teams that meet only among themselves. All work 40 ms in each step but rank 6, which works
60 ms. CONTROL=1 reads one in which all meet.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

came = [of["ranks"] for of in findings_of_kept("short_lulls_in_ticks" if CONTROL else "two_teams")]
verdict(not any({0, 1, 2, 3} <= set(ranks) for ranks in came), "no blame for ranks 0-3", came)
