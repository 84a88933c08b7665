# Salvage's root reads a cluster that has gone

**Found** when `time_limit_with_stores_out_leaves_no_trace` got no trace before SIGKILL. Closing the kept rows of four ranks took 20.4 s.

**Cause.** The root had come to keep a reference to its cluster, so that it can follow the aggregators' moves. Salvage gave it a local
variable of its constructor. The root then read the number of aggregators from a dead stack frame. Each of the two changes was right by itself.

**Fix.** The cluster is a member of salvage's tree. The same `close` takes 0.07 s.

**Test.** That script. No release had the bug.
