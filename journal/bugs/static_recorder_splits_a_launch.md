# With the static recorder, `--mpi` or `--kokkos` recorded each process twice

**Found by** An independent test of the libraries.

**How it showed** There were two traces, and the first lacked the program's regions.

**Cause** The libraries looked for the program's own copy only when they had not been asked for.

**Fix** Both always look. They leave the recording to the program, and say so. They cannot reach a copy whose symbols
the program does not export.

**Test** `static_recorder_splits_a_launch.py`.
