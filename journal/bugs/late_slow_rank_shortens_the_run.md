# A run was saved too short if its slowest rank began late

**Found by** an independent test of the core.

**How it showed** With ranks that do not wait for each other, a run of 18 s was saved as one of 12 s.

**Cause** A step ended at the greatest age of a rank, which leaves out how late that one began.

**Fix** It ends no earlier than the run's clock and the calendars both say, counted from the first rank's start. Calendars alone would add
the error of a host's. Ranks that keep their steps or use handles are not on the run's clock, and still count by their age.

Since [the clock's error](../clock-error.md), a calendar that is behind no longer hides the lateness. Ranks that keep their steps are dated by the run's clock too.

**Test** `ends/late_slow_rank_shortens_the_run`, which fails before the fix.
