# With a range of ports for Open MPI's daemons, a job on several hosts got no trace

**Found by** An independent test of the second round of fixes.

**How it showed** The tracer's `mpirun` failed in 12 launches of 12.

**Cause** It had the same `oob_tcp_dynamic_ipv4_ports`, all of which the user's `mpirun` held on their host.

**Fix** It turns that setting off, like [the static ports](static_ports_stop_the_program.md).

**Test** `port_range_gets_no_trace.py`, which failed before.
