#!/usr/bin/python3
"""A rank that is stopped for 4 s between two regions was "stopped in solve", and fixing that "would save 0.0%".

Trigger: a trace in which SIGSTOP met rank 1 outside its regions. CONTROL=1 reads one in which it was in `solve`.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

found = findings_of_kept("stop_in_a_region" if CONTROL else "stop_between_regions")
came = [(of["region"], of["lost_ns"] > 3e9) for of in found if of["ranks"] == [1]]
verdict(came == [("solve" if CONTROL else None, True)], "the right place, and over 3 s", [of["text"] for of in found])
