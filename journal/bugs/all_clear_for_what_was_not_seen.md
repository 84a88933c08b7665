# A trace that cannot show a loss gets an all-clear

**Found by** Independent trials of release 1.3.

**Cause** Each sentence had its own conditions, and none knew of GPUs or of one step.

**Fix** `report/unseen.cc` lists what the trace cannot see. Both all-clears ask it, and its sentences follow the findings.

**Test** `tests/bugs/report/all_clear_for_what_was_not_seen.py`.
