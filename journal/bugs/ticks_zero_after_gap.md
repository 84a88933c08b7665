# After a gap, working ranks were saved as zero

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** Ranks that end no steps, or had not reached the end of a gap, were exact zeros in all later ticks, and the run
never ended.

**Cause** Ticks began at a count of own steps that included the gap. A rank below that count had its pieces skipped and freed, and
its recorder was even told not to write them. Its ending then had a lower count than the leaf had heard, and was ignored.

**Fix** If some rank may not have reached the gap's end, the ticks begin at one moment for all, and the gap lasts until then. A
process with a clock goes on writing steps that were given up, and its agent keeps them until they fill a quarter of the ring. A
tick whose time was freed all the same has no row, so it is a gap. A leaf takes any ending. The cost is a gap that is longer by up
to a tick, or by as much as the ranks are apart.

**Test** `ticks/ticks_zero_after_gap`; `TickTest.TimeInStepsThatWereGivenUpIsKeptForTicks`, `ATickWhoseTimeWasFreedHasNoRow`;
`simulation --rough`, which has late ranks and agents, and adds up each rank's time across gaps.
