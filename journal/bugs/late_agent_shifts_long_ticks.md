# Ticks that a rank cut before its agent's first look are shifted by up to their length

**Found by** an independent test of the core.

**How it showed** An agent started 25 s late beside small rings, or 100 s late beside the usual ones. Two ranks that always worked had 10.2 s
and 17.9 s in one tick of 10.2 s, and no gap. Sums over the whole stretch are right.

**Cause** Until that look a ring does not know the run's clock, so its pieces end on multiples of its own. A piece holds one sum for each
region, and counts in the tick where it begins.

**Still open** To share such a piece between its ticks in proportion was tried. It mends that script, but saves times that no stretch of the
rank's life had, which the simulation refused in dozens of seeds. A gap would lose all ranks' time until the agent came. Not tried: recorders and the
run's clock could both take their phase from the calendar.

**Test** `ticks/late_agent_shifts_long_ticks`, which is expected to fail.
