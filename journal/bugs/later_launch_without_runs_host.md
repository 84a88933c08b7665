# If all `run` processes died and their host was not the job's, later launches were traced only as far as their rings held

**Found by** A reading of the first round of fixes.

**How it showed** With a small ring, 555 of 1,500 steps were saved.

**Cause** Only a supervisor on `run`'s host can [start a new coordinator](later_launch_elsewhere_after_run_has_died.md),
since no other host can listen at the address that all dial.

**What failed** A supervisor on that host too was tried, by a `--host-launcher` that includes it. The launch is then
saved whole. But that host, which is usually a login node, took a store and an aggregator. And the supervisor is only
one more process there: when all of the tracer's on that host were killed, as at a logout, 555 steps were saved again.

**Fix** One host watches for their death, and then keeps [a stand-in](../stand-in-coordinator.md) running.

**Test** `later_launch_without_runs_host.py` and `stand_in_serves_later_launches.py`, which failed before, and `launches_test.cc`.
