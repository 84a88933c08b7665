# Late host costs the whole trace

**Found by** An independent test of `laggard run`, by a model.

**How it showed** If the tracer starts late on one host of a batch job, and the program is over by then, every step
becomes a gap for good. `run` ends the run as finished about 15 s after the command, frees the other hosts' rings, keeps
no rows and prints no `close`, though it knows that only 2 of 3 hosts have reported.

**Cause** The coordinator asked only the hosts that had joined before it announced that the other ranks had never
recorded.

**Fix** That takes the word of every host that was launched. See [silent hosts](../silent-hosts.md).

**Test** `launch/late_host_costs_the_whole_trace`, which fails without the fix.
