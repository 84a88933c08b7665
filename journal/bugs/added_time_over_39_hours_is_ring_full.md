# An added time that took a step past 39 hours was accepted, and the gap blamed a full ring

**Found by** an independent test of the core.

**How it showed** Two times of 30 hours in one step, a tick apart, made a `ring_full` gap.

**Cause** The check saw only the open piece, which starts afresh with each tick.

**Fix** It also counts the largest added sum of each earlier piece of the step. That is a bound for every region with no table
of its own, so a step in which different regions get 39 hours together, at different moments, has further times refused too.

**Test** `ticks/added_time_over_39_hours_is_ring_full`.
