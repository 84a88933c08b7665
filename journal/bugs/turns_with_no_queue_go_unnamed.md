# Turns in every step get no finding if no wait shows their queue

**Found by** An independent test of the clients.

**How it showed** With a barrier after each rank's part, four ranks get no finding. At a lock in ticks they get "uneven steps".

**Cause** All then wait equally long, as they would for a slow transfer. Ticks show no single step's waits.

**Still open** The test of sorted waits, which mended [the lock](few_ranks_at_a_lock_get_an_all_clear.md), cannot see either. The size of the waiting alone fits by chance among few ranks.

**Test** `tests/bugs/report/turns_with_no_queue_go_unnamed.py`, which
checks that no rank is blamed instead: there is no finding, or one of uneven steps.
