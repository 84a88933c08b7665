# `--follow` waits for 30 minutes if the run ends before `--steps`

**Found by.** An independent test of the operator's tools and the readers.

**How it showed.** `--steps 500-` on a run that ended at step 100 said that it would keep trying.

**Cause.** Every error was taken for an outage.

**Fix.** The fix of [follower_gives_up](follower_gives_up.md) mends it too: only stores that do not answer are waited
for.

**Test.** `tests/bugs/readers/follower_waits_after_the_end.py`.
