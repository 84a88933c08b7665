# A finished rank's small ring made a short outage a gap

**Found by** an independent test of the core.

**How it showed** An outage of 14% of every running rank's ring cost 600 steps.

**Cause** Rows are given up when the smallest ring is seven eighths full, and that was one that could no longer fill.

**Fix** The rings of ended ranks count only once no running one is heard.

**Test** `ends/finished_ranks_ring_limits_the_others`, which fails before the fix.
