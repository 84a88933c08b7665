#!/usr/bin/python3
"""In ticks, rank 0's untimed set-up is a "Standstill: no process worked", and the waiting for it is communication.

Trigger: a trace in which rank 0 reads its input for 3 s in no region. CONTROL=1 reads untimed work within a run.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

found = findings_of_kept("untimed_output_among_48" if CONTROL else "untimed_set_up")
came = [(of["kind"], of["ranks"]) for of in found]
verdict(came == [("untimed_work", [0])], "rank 0's untimed work", came)
