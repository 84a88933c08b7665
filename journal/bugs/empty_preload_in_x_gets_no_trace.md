# `-x LD_PRELOAD=` and `-genv LD_PRELOAD=` got no trace

**Found by** An independent test of `laggard run`.

**How it showed** `run` said that the program had recorded nothing.

**Cause** An empty assignment was filled only for `srun` and Open MPI's list.

**Fix** Such a word after any option, or after `env`, gets our libraries, also in Open MPI's files of programs and of settings. `--no-mpi`
is the way to preload nothing.

**Test** `empty_preload_in_x_gets_no_trace.py`, which failed before.
