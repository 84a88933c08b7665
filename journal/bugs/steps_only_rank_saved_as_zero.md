# A late rank without ticks was saved as zero

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** A rank with `windows` at `steps`, whose agent came 4 s late, had none of its 80,000 turns in the trace, which
had no gap.

**Cause** The run had turned to the clock before it heard that rank, and never turned back. At its finish, a ring without a clock
counted as one that had ended before the first tick.

**Fix** No tick can be saved without that rank, so the root takes the change back when it hears it. If ticks were already given up
at the deadline, it returns to steps as usual. A ring without a clock has no row for a span of the clock, so that is a gap.
Waiting for all ranks before any change was not chosen: one lost host would hold the change up for good. The other ranks' steps
that did not fit their rings meanwhile are `ring_full` gaps.

**Test** `ticks/steps_only_rank_saved_as_zero`; `ScheduleChooserTest.ARankThatKeepsItsStepsTakesTheRunBackFromTheClock`;
`simulation --rough`.
