# With Open MPI's static ports, the tracer's `mpirun` took them from the user's

**Found by** An independent test of `laggard run`.

**How it showed** With `oob_tcp_static_ipv4_ports` on two hosts, the command failed in about one launch of four. In the
others there was no trace.

**Cause** The second `mpirun` had the same setting, from the command, a variable or a file, and the two raced for the
port on each host.

**Fix** It turns that setting off, and takes any port. Where a firewall refuses those, the program runs, and
`--host-launcher` and `--ports` get it a trace.

**Test** `static_ports_stop_the_program.py`, which failed before, and now also requires every trace.
