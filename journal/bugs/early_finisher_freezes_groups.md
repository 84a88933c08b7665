# One rank's finish freezes the groups, and stops their copies

**Found by.** An independent test of the readers.

**How it showed.** A helper that finished during a common set-up left a coupled run with one group for good. In
`damaged_block_loses_groups_after_a_finish`, one bad byte took the groups from the whole trace.

**Cause.** Finished ranks show nothing of their job, so the root skipped the groups altogether once there was one.

**Fix.** The root remembers the groups that it last stored, and goes on sorting the ranks that run. If they now fall
into other groups, each finished rank stays with most of its old one. Otherwise the groups stay, and are copied as
usual. A new root knows them only if the last record has them, or if there is one group; otherwise they stay as they
are, without further copies.

**Test.** `tests/bugs/finished_ranks/early_finisher_freezes_groups.py` and `damaged_block_loses_groups_after_a_finish.py`,
which fail without the fix.
