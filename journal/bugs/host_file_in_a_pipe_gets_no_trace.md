# A host file in a pipe gave no trace

**Found by** An independent test of the clients.

**How it showed** `mpiexec -f <(sort -u nodes)` ran untraced under MPICH, and so did `-f /dev/stdin`.

**Cause** The second launcher got the name of a descriptor that it lacked, and a pipe can be read only once.

**Fix** `run` reads such a file into memory, and both launchers get that. So does a command that then runs untraced.

**Test** `host_file_in_a_pipe_gets_no_trace.py`, which failed before.
