# A flush that was asked for in steps was chased in ticks

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** After one SIGTERM, steps did not return, and records more than doubled.

**Cause** The mark outlived its schedule, and held until the ticks had reached it.

**Fix** A request [holds only for 1.8 s](sigterm_burns_budget.md). That first fix knew a request by its mark, so a high one would
have hidden later ones. Each now carries its time.

**Test** `ticks/flush_mark_keeps_the_clock`; `BlockClockTest.FlushesAgainForALaterRequestWithALowerMark`.
