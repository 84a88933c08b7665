# A store that has refused a segment for the logs' sake stays `recovering` after a restart, on a nearly empty disk

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** It wants its peers' segments, and refuses them itself. It still votes, but a rolling restart cannot
go on. Trigger: one store's disk is only a little larger than the budget. Release 1.4 does not have it.

**Cause.** SegmentRoom also judges the copies of SegmentRefill, which tries a refused one again for ever.

**Fix.** Those may have been confirmed, so they are exempt.

**Test.** `tests/bugs/stores/refused_segment_keeps_a_store_recovering.py`.
