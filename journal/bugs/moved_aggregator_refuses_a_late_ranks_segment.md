# Moved aggregator refuses a late ranks segment

**Found by** an independent test of the fixes to segments, by a model.

**How it showed** An aggregator that is first started at another address than planned refuses the sealed rows of a rank that began 12 s after the other. No step is saved. Release 1.4.0 saves all.

**Cause** By reading: a segment with another digest of the aggregators is taken only if it began within 10 s of a ring that is heard.

**Fix** Once the live rings have had their 5 s, it is enough that one of them began before the segment ended.

**Test** `salvage/moved_aggregator_refuses_a_late_ranks_segment`.
