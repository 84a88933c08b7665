# A later run deleted rows that were kept in shared memory

**Found by** A reading of the journal, by a model.

**How it showed** With all disks full, a host keeps its last rows in its ring folder, and `run` prints the `close` that saves them. The user's first run
on that host an hour later removed them.

**Cause** The sweep of abandoned ring folders took all that was in them.

**Fix** It leaves folders of kept rows that are not empty. They take shared memory until the user removes them, as `run` says.

**Test** `tests/bugs/salvage/later_run_sweeps_kept_rows_away.py`.
