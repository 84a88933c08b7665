# With the static recorder, `--mpi` or `--kokkos` recorded each process twice

**Found by** An independent test of the libraries.

**How it showed** There were two traces, and the first lacked the program's regions.

**Cause** The libraries looked for the program's own copy only when they had not been asked for.

**Fix** Both always look, and [record with the program's copy](static_recorder_gets_no_waits.md). At first they left the
recording to the program, which lost the waits.

**Test** `static_recorder_splits_a_launch.py`.
