# After a restore, a new root waits for a host whose rank had finished

**Found by** an independent test of the fixes to the core, by a model.

**How it showed** A rank finished after a backup, and its host left. The stores were restored, and the aggregator
restarted. The other rank's last 364 steps became a `missing` gap.

**Cause and fix** As for [a rank that died](restarted_root_waits_for_a_host_given_back.md).

**Test** `tests/bugs/stores/restored_run_with_a_new_root_waits_for_a_host.py`.
