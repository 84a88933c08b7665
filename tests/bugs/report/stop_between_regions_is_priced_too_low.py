#!/usr/bin/python3
"""A rank's stop of 4 s between two regions, for which all others waited, is said to cost 3.3 s.

Trigger: a trace in which SIGSTOP met one rank of six outside its regions. CONTROL=1 reads one in which it was inside.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

[stop] = findings_of_kept("stop_in_a_region" if CONTROL else "stop_between_regions")
verdict(stop["most_ns"] > 3.8e9, "a saving of about 4 s", stop["text"])
