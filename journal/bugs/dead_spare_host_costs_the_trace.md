# Under `mpirun --novm`, a dead spare host cost the trace

**Found by** An independent test of the clients.

**How it showed** The program ran on the first two hosts of its host file, and `run` said that tracing had stopped.

**Cause** The tracer's own `mpirun` goes to every host, and Open MPI starts nothing unless it reaches them all.

**Fix** If that launcher fails, or no host has reported in 10 s, each named host gets a launcher of its own. Saving then begins
10 s later, since the coordinator waits that long for the last host. Over 32 hosts share 32 launchers, and one that fails
is tried again in halves, up to 64 times in all. Hosts that only a batch system or a variable names are not tried.

**Test** `dead_spare_host_costs_the_trace.py`, which failed before, `site_test.cc` and `launchers_test.cc`.
