# A host that first met a restarted root had its time saved too early

**Found by** reading, and an independent test of the core (`late_agent_gets_a_young_clock`).

**How it showed** Two ranks with the same work differed by 21 s in a run of 21 s. One was saved 12 s early, and then as zero,
with no gap.

**Cause** A root that had heard of no clock started one. A ring is told only once where its time lies, and took the later jump
to the older clock for drift.

**Fix** Only the root that writes the header starts the run's clock. A later one keeps the beat with a clock that lies 21 years
back, of which no ring is told, until it hears the true one. It starts anew after 15 s, or when the run is told to end. That
delay comes only if every role and ring that knew the clock is gone. If they are merely all out of reach for those 15 s, the
shift remains.

Keeping the clock against the calendar was rejected: a new root whose calendar is ahead would then put a hole into every ring.

That shift is now marked: a ring that is told a new clock has an unknown error. See [the clock's error](../clock-error.md).

**Test** `ticks/restarted_clock_shifts_ticks`, `ticks/late_agent_gets_a_young_clock`, which fail before the fix.
