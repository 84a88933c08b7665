#!/usr/bin/python3
"""Four ranks that write one after another in every step get no finding of turns, if no wait shows their queue.

This limit is inherent. The script checks that no rank is blamed instead: there is no finding, or one of uneven steps.
Trigger: traces with a barrier after each rank's part, and with a lock in ticks. CONTROL=1 reads a lock with steps.
"""
from lib.answers import CONTROL, findings_of_kept
from lib.case import verdict

names = ["at_a_lock"] if CONTROL else ["between_barriers", "at_a_lock_in_ticks"]
came = [[of["kind"] for of in findings_of_kept(f"four_ranks_{name}")] for name in names]
verdict(all("turns" in kinds if CONTROL else set(kinds) <= {"turns", "uneven_load"} for kinds in came),
        "turns" if CONTROL else "no finding but of turns or uneven steps", came)
