# After two lost disks under live jobs, stores could stay `recovering` for ever

**Found by** an independent test of the core.

**How it showed** About half of 16 jobs never saved again, and the emptied stores waited for a sound copy of a record.

**Cause** To recover, those stores had to copy the third one's vote. But the root's asks told them of later records, which were lost, and they looked
only for those. The root learns of the loss only from stores that have recovered.

**Fix** While nobody has those records, every other try is for the vote.

**Test** `tests/bugs/failover/two_lost_disks_leave_a_store_recovering.py`.
