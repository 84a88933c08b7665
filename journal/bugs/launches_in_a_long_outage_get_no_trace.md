# Quick launches that end in a long outage can get no trace

**Found by.** A search for why `five_hundred_launches_in_1024_descriptors.py` once had 494 whole traces. That script had
thrown away what `run` said, and now prints it. It passed seven more runs on two to four cores, so it is not known that this is the same bug.

**How it showed.** A script starts 80 quick launches, and all aggregators are paused for 38 s. For some launches `run`
says "could not write the trace: nothing that was saved of run ... can be read", and prints a `close` command. Their rows
are kept, and `close --rows` on one of them gave all its steps. In one run each, release 1.4.1 left 6 traces unwritten, and two later builds 14 and 0. It depends on timing: a second run of the build that had left 14 left none.
Pausing the stores or the agents as long, or any role for 12 s, cost none.

**Cause.** Not found. The one launch that we followed never said that it was keeping its last rows, so we guess that the trace was tried before the rows were on disk.

**Test.** `tests/bugs/launch/launches_in_a_long_outage_get_no_trace.py`, which is open.
