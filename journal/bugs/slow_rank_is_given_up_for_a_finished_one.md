# Slow rank is given up for a finished one

**Found by** an independent test of the record of clients, by a model.

**How it showed** With no failure at all, a rank's one slow step and the 63 after it become a gap, because another rank has finished.

**Cause** The root took the steps of the rank that was furthest on for the fill of a ring, even if that rank had finished.

**Fix** Progress also says how far the running ranks are, and only that can endanger a ring.

**Test** `ends/slow_rank_is_given_up_for_a_finished_one`.
