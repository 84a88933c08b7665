# Under `mpirun --novm`, a dead spare host cost the trace

**Found by** An independent test of the clients.

**How it showed** The program ran on the first two hosts of its host file, and `run` said that tracing had stopped.

**Cause** The tracer's own `mpirun` goes to every host, and Open MPI starts nothing unless it reaches them all.

**Fix** If that launcher fails, or no host has reported in 10 s, each named host gets a launcher of its own. Saving then begins
10 s later, since the coordinator waits that long for the last host. Over 32 hosts share 32 launchers, so a dead one takes its
neighbours in the list with it; ranks there are named as unheard. Hosts that only a batch system or a variable names are not tried.

**Test** `dead_spare_host_costs_the_trace.py`, which failed before, and `site_test.cc`.
