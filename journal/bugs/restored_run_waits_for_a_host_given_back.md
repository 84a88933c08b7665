# After a restore, a running job waits for a host that was given back

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A rank finished after a backup, and its host was given back. All three stores were then restored under
the job. After the `out_of_reach` gap, the other rank's 980 further steps became a `missing` gap, and the run stayed
open.

**Cause** The plan remembers which steps were freed, but only the log's roll remembers who has ended, and
`Root::start_next` in src/tree/root/root.cc goes on from the restored one.

**Fix** Whenever the roll changes, the root's next heartbeat has the ledger, and each aggregator keeps the latest. The
gap for the lost steps takes over that roll, and lists the new departures at its end, which readers take to mean
somewhere within it. Their tails and the details of deaths stay lost. The roll was not put into the plan, which goes
with every message of every agent. A root that was restarted since [needed a further fix](restarted_root_waits_for_a_host_given_back.md).

**Test** `tests/bugs/stores/restored_run_waits_for_a_host_given_back.py`.
