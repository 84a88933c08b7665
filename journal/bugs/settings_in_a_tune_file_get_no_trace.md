# Settings in Open MPI's `--tune` file did not reach the tracer's mpirun

**Found by** An independent test of the clients.

**How it showed** With the remote shell named in such a file, the job ran without a trace.

**Cause** Only `--mca` was passed on.

**Fix** The second `mpirun` gets the settings of `--tune` and `--am` as variables, without those that place ranks. A rank
file or host file that they name counts too.

**Test** `settings_in_a_tune_file_get_no_trace.py`, which failed before.
