# After a restore, a restarted root waits for a host that was given back

**Found by** the journal of [the first fix](restored_run_waits_for_a_host_given_back.md).

**How it showed** A rank ended after a backup, and its host left. The stores were restored, and the aggregator
restarted. All later steps of the other rank became a `missing` gap.

**Cause** Only the lost records and the aggregators' memory knew of that end.

**Fix** None. If every aggregator restarts, nothing is left that tells this host from one that is cut off. The agents
would have to remember the roll.

**Test** `tests/bugs/stores/restarted_root_waits_for_a_host_given_back.py`.
