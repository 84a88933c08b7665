# After a restore, a job whose roles all restart waits for a host that was given back

**Found by** the journal of [the fix before](restarted_root_waits_for_a_host_given_back.md).

**How it showed** A rank finished after a backup, and its host left. The stores were restored, and every agent and
aggregator restarted. The other rank's later steps became a `missing` gap.

**Cause** The lost records and the roles' memory were all that knew of that end.

**Fix** None. Agents would have to write the roll into their ring folders.

**Test** `tests/bugs/stores/restore_with_no_role_left_waits_for_a_host.py`.
