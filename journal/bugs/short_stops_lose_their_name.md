# A short stop of a rank is a stall with no reason

**Found by** the fault check of resting roles.

**How it showed** Of four ranks among 72 that were stopped for 0.4 s, one was named. With stops of 4 s all were. The stalls
themselves are exact.

**Cause** Only the process's state tells a stop from sleep, and the agent must read it while the stop lasts. It rests for longer
than that.

**Still open** The scheduler counts a stop as sleep, and only a parent or a tracer is told of it. Looking more often is what the
rests saved for the 1%. We also looked for a mark that outlasts the stop, in a process's `stat`, `status`, `sched` and `schedstat` before and after one.
Only its count of switches and its times had changed, as after any sleep.

**Test** `tests/bugs/report/short_stops_lose_their_name.py`, which
checks that each stop is listed as a stall, and that no other rank is said to have been stopped. `report/short_stop_has_no_reason` and `report/short_suspension_has_no_reason` are expected to fail.
