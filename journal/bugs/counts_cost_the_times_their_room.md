# Counts cost the times their room

**Found by** an independent test of the report, by a model.

**How it showed** In a tight budget a run with a count keeps nothing, in 676 bytes of 45,000. Without the count it keeps its times.

**Cause** Every rung of the ladder kept the counts, so a block whose times alone would fit became a gap.

**Fix** Such a block is coded once more without its counts, and says that it lacks some.

**Test** `budget/counts_cost_the_times_their_room`.
