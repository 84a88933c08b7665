# With the trace's disk full, the last rows were deleted or of no use

**Found by.** An independent test of the operator's tools, and a review of every place that deletes rows.

**How it showed.** With `TMPDIR` on the same full disk, the rows stayed in the rings, which no `close` could read. With `TMPDIR=/dev/shm`,
`run` wrote the rows and the whole trace there, named both, and then deleted them. A short trace among the temporary files was not said to be short.

**Cause.** Only a kept copy has the run's identity and settings. The spare folder has the name of the ring folder, so in `/dev/shm` it was that
folder, which goes with its job. The trace was checked only at its first place.

**Fix.** If no disk has room, a host keeps its rows inside its ring folder, which then stays, and the printed command names them. In `/dev/shm` the spare
folder gets another name. If there is no room to save the kept rows, the trace is written without them, and `run` says what it lacks.
Rows in a ring folder [outlast later runs](later_run_sweeps_kept_rows_away.md). If shared memory is full too, only the rings are left. `close --rows` now takes their folder, and seals them itself.

**Test.** `tests/bugs/salvage/rows_left_in_shared_memory_cannot_be_closed.py`, and `rings_alone_cannot_be_closed.py`.
