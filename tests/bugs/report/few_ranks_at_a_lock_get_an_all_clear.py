#!/usr/bin/python3
"""Four ranks that write under one lock in every step lose 42% of the run, and the report has no finding.

Trigger: a trace of such a program. CONTROL=1 reads one without turns, and expects none.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

came = [of["kind"] for of in findings_of_kept("one_slow_writer" if CONTROL else "four_ranks_at_a_lock")]
verdict(("turns" in came) != CONTROL, "turns where there are some", came)
