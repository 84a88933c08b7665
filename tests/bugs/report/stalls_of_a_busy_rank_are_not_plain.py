#!/usr/bin/python3
"""In ticks, two stalls of 3 s on one of 64 even ranks are "uneven steps" of all.

Trigger: a trace from a busy host, whose ticks are averaged. CONTROL=1 reads a spell in a region that is not full.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

name, rank = ("spell_on_an_idle_host", 1) if CONTROL else ("two_stalls_in_full_ticks", 9)
came = [(one["kind"], one["ranks"]) for one in findings_of_kept(name)]
verdict([ranks for _, ranks in came] == [[rank]], f"one finding, on rank {rank}", came)
