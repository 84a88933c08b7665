# A host that came back with empty shared memory lost the next launch

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** The launch vanished without a word.

**Cause** The new supervisor got its old seat and counted its ring folders from the first, which the coordinator still
gave to an earlier launch.

**Fix** A host that arrives with a new folder is told how many its seat has had, and counts on from there.

**Test** `launch/host_that_returns_empty_loses_the_next_launch`.
