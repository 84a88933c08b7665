#!/usr/bin/python3
"""Four ranks that run a region one after another, for 25 ms each, lose 60% of the run and get no finding.

Trigger: a trace of such a program, from a busy host. CONTROL=1 reads one without turns, and expects none.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

came = [of["kind"] for of in findings_of_kept("one_slow_writer" if CONTROL else "four_ranks_in_a_short_sweep")]
verdict(("turns" in came) != CONTROL, "turns where there are some", came)
