# A script's `srun --export=NONE` got no trace

**Found by** An independent test of the clients.

**How it showed** So did any list without `ALL`. `run` advised to call `laggard_init`.

**Cause** `run` adds its variables only to an `srun` that is the command itself.

**Fix** The preloaded library does the same inside any other. It shares the list of srun's switches, so that a program's own
`--export` is left alone. With `--no-mpi` nothing is preloaded, and the script must pass the variables on.

**Test** `scripts_srun_with_a_list_of_exports_gets_no_trace.py`, which failed before.
