#!/usr/bin/python3
"""Among 48 ranks, waiting for rank 0's untimed output is "waiting as they take turns", and nobody stands out.

Trigger: a trace in which rank 0 writes for 1 s in every 50th step, in no region. CONTROL=1 reads one in which all is
timed, and expects no untimed work.
"""
from lib.answers import CONTROL, kept, report, share_of_turns
from lib.case import verdict

answer = report(kept("one_slow_writer" if CONTROL else "untimed_output_among_48"))
named, turns = [of["ranks"] for of in answer["findings"] if of["kind"] == "untimed_work"], share_of_turns(answer)
expected = [] if CONTROL else [[0]]
verdict(named == expected and turns < 0.1, f"untimed work of {expected}, and no turns", f"{named}, and {turns:.0%}")
