#!/usr/bin/python3
"""A rank's untimed work gets no finding if that rank is also stopped once, inside a region.

Trigger: a trace of such a run. CONTROL=1 reads one in which another rank is stopped.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

came = [of["kind"] for of in findings_of_kept("untimed_work_and_a_stop" if CONTROL else "untimed_work_and_its_stop")]
verdict({"untimed_work", "stopped"} <= set(came), "untimed work, and a stop", came)
