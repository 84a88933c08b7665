# Restarted clock adds the calendars step

**Found by** an independent test of ticks, by a model.

**How it showed** A run of 36 s is saved as one of 136 s, after the calendar was set forward by 100 s.

**Cause** A root that heard nobody for 15 s started the run's clock again from its calendar, and the returning agents jumped to it.

**Fix** It starts the clock again only for rows that wait for it, and then leaves 3.5 s for a host that remembers. One case is left: all hosts that know the clock are silent, while one that never knew it is heard.

That case is now marked, by [the clock's error](../clock-error.md). Nothing can relate the two clocks while those who know the first are silent.

**Test** `ticks/restarted_clock_adds_the_calendars_step`.
