# Cut first host ends the trace of running ranks

**Found by** An independent test of salvage, by a model.

**How it showed** A cut of `run`'s host for 45 s ends the trace for good while that host's ranks run on, if the other
hosts' ranks have finished.

**Cause** Without the coordinator, the stores' hosts announced `ending` from the hosts that they heard, though the root
missed ranks that had no end.

**Fix** They wait while the root misses such ranks, for 15 minutes at most. If that host is lost for good, the trace is
so much later. The others' rows are on disk after 15 s, and SIGTERM still ends the run at once. Taking `ending` back was
not tried: assignments merge in any order only because their flags never fall.

**Test** `launch/cut_first_host_ends_the_trace_of_running_ranks`, which fails without the fix.
