# Few ranks that write under a lock in every step got no finding

**Found by** An independent test of the clients.

**How it showed** Four ranks lost 42%, and "No process or host stands out".

**Cause** Only a wait that grows with the rank's number showed a queue. At a lock the order changes from step to step.

**Fix** It is a queue too if, in most steps, the sorted waits rise by one rank's part each. [Other turns remain](turns_with_no_queue_go_unnamed.md).

**Test** `tests/bugs/report/few_ranks_at_a_lock_get_an_all_clear.py`, which failed before.
