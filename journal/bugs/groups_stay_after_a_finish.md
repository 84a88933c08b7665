# Groups that form after a rank has finished are not stored, if the run had several by then

**Found by** Reading the fix of [early_finisher_freezes_groups](early_finisher_freezes_groups.md).

**How it showed** Beside four servers, 25 ranks set up and one finishes. The rest then part into ocean and ice, and `info` still lists the set-up and
the servers.

**Cause** A finished rank shows nothing of its job, so a passing change of the groups would lose its own for good. The root therefore keeps those of
the first finish.

**Why it stayed open** `report` parts the ranks by their regions all the same, but `--group` cannot choose them. Programs can name their groups.

**Fix** Each block sorts only the ranks that lived in it, and the reader places the others. See [lives](../lives.md).

**Test** `tests/bugs/finished_ranks/groups_stay_after_a_finish.py` and `Groups.StillFormAfterARankHasFinished`.
