# One foreign folder among a job's own kept it from writing any trace

**Found by.** The table of endings, on a busy machine, where one store had been replaced.

**How it showed.** `run` said "these folders belong to different clusters", and printed a command that would have said
the same.

**Cause.** Salvage refused mixed folders before it looked at what they held.

**Fix.** Where the run's identity is known, the cluster whose folders hold it is meant, and the others are left out.
Without one, `close` still refuses.

**Test.** `test_kept_rows_tell_which_of_two_clusters_folders_are_meant` in `tests/test_golden_store.py`.
