# A finished rank moves to another component after a common phase

**Found by.** An independent test of the fixes to the readers.

**How it showed.** The groups merged for a checkpoint. When they parted, a finished rank of `ice` went with `ocean`.

**Cause.** A regression of [the fix of frozen groups](early_finisher_freezes_groups.md), which knew only the groups
just before.

**Fix.** Several groups that are known at the first finish stay, as they did, and are still copied. Only a run that
had one group then is sorted again, which the ledger notes. Readers now choose the groups, and an earlier grouping that sorts the running ranks alike still holds, so a later merge moves no finished rank there either: `Groupings.AFinishedRankKeepsItsGroupThroughALaterMerge`.

**Test.** `tests/bugs/finished_ranks/finished_rank_changes_group.py`, which fails without the fix.
