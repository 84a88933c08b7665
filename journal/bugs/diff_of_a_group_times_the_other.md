# `diff --group` times steps that only another group ran

**Found by.** An independent test of the readers.

**How it showed.** A component that was the same in both runs was three times slower, "in no region".

**Cause.** The report ended a group's steps with its last rank, and `diff` did not.

**Fix.** Both take them from `Selection::steps_of_peers`. A group that has finished counts as having reached its end,
even if the run did not.

**Test.** `tests/bugs/diff/diff_of_a_group_times_the_other.py`, which fails without the fix.
