# Two of MPICH's variables left a job without a trace

**Found by** An independent test of the clients.

**How it showed** With `HYDRA_ENV=none` no process recorded. With one port in `MPIEXEC_PORT_RANGE` the tracer's launcher
failed, and it could as well have been the command's.

**Cause** The first was known only as an option. The second holds for both launchers.

**Fix** The first counts like `-genvnone`. A range of one port is kept from the tracer's launcher.

**Test** `hydras_variables_get_no_trace.py`, which failed before.
