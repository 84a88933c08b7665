# After a group had finished, the table of regions gave no imbalance to one that lost 15 s

**Found by** An independent test of the operator's tools.

**How it showed** Its load balance was 1.00 for 0.68.

**Cause** The mean over the running ranks was scaled by all ranks over the working ones.

**Fix** It is scaled step by step, by those of both that still run.

**Test** `tests/bugs/finished_ranks/region_table_wrong_after_a_group_ends.py`.
