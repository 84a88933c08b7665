# The last steps of a drained host that was ahead waited in its leaf

**Found by** an independent test of the fixes to the tree.

**How it showed** One failover before the next block made them and all later steps a gap.

**Cause** Its request for a flush had shrunk to the steps that were whole 1.8 s later.

**Fix** One more block closes when the steps that it asked for are whole. Until then its rows are only in their leaf, since a step
is saved whole or not at all.

**Test** `ends/drained_host_was_ahead`; `BlockClockTest.FlushesWhatIsWholeWithinABeatAndDoesNotChaseTheFastestRank`.
