# Ticks that a rank cut before its agent's first look are shifted by up to their length

**Found by** an independent test of the core.

**How it showed** An agent started 25 s late beside small rings, or 100 s late beside the usual ones. Two ranks that always worked had 10.2 s
and 17.9 s in one tick of 10.2 s, and no gap. Sums over the whole stretch are right.

**Cause** Until that look a ring does not know the run's clock, so its pieces end on multiples of its own. A piece holds one sum for each
region, and counts in the tick where it begins.

**What failed** To share such a piece between its ticks in proportion mends that script, but saves times that no stretch of the
rank's life had, which the simulation refused in dozens of seeds.

**Fix** Recorders and the run's clock both start from the calendar, so the pieces fit. If the calendars are over 40 ms apart, a piece that reaches
over a tick's end makes a `clocks_apart` gap. See [one grid for ticks](../one-grid.md).

**Test** `ticks/late_agent_shifts_long_ticks`; `LateAgentTest`; `Ticks.OfAHostWhoseAgentStartsLateEndWithTheOthers`.
