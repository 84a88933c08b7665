# At a restart of all three stores, a backup brought a removed run back under a reserved name

**Found by.** What [an earlier fix](restore_takes_a_reserved_name.md) left.

**How it showed.** The stores had the removed run's 80 steps, and none of the job's 200.

**Cause.** A reservation did not say whom it was for. Until a peer had merged, its bare promise could as well be the
old run's own.

**Fix.** A reservation carries a checksum of the run's identity, and a starting store tells that of its log. One whose
peers both have the name for another identity sets its log aside. With the same identity it keeps it, which settles a
suspicion that two peers restored to just after the reservation could displace the one real copy. Left: without a
newer run of its name, a removed run comes back with a backup, since that looks just like two lost disks and stores
delete nothing. If one store has each log and the third never heard of either, nothing tells which is newer, and
`runs` asks. Cost: one more read for each run at a store's start.

**Test.** `tests/bugs/stores/restore_at_a_restart_takes_a_reserved_name.py`, which failed before.
