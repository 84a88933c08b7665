# A live viewer keeps the figures of groups that have changed

**Found by.** An independent test of the readers.

**How it showed.** After a live run's groups changed, group 0's timeline was still the old group 0's, marked exact,
and a rank kept its old peers.

**Cause.** The caches were keyed by a group's number, and by a rank alone.

**Fix.** Their keys have the digest of the groups.

**Test.** `tests/bugs/viewer/live_viewer_keeps_figures_of_old_groups.py`, which fails without the fix.
