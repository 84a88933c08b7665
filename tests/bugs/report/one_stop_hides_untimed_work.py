#!/usr/bin/python3
"""One rank's stop of 1.5 s hides another's untimed work, which is 35% of the run.

Trigger: a trace in which rank 0 is in no region for 20 ms of each step, and rank 3 gets SIGSTOP. CONTROL=1 has no stop.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

found = findings_of_kept("untimed_output_among_48" if CONTROL else "untimed_work_and_a_stop")
came = [(of["kind"], of["ranks"]) for of in found]
verdict(("untimed_work", [0]) in came, "rank 0's untimed work", came)
