# A root that comes after a `close` sends the agents away with their rows

**Found by** an independent test of the core, by a model.

**How it showed** All roles of a job were down, or cut off from the stores, while its ranks finished. An operator closed
the run. When the roles were back, the agents exited with 0 and handed nothing over. The trace had 16 of 80 steps, and
neither it nor `close` said that rows were lacking. If only the agents came back, it had all 80.

**Cause** A root that reads the log's end sets `keeps_rows` only if that end has `may_lack_rows`. The stores, and agents
that ask them, also keep rows after any end that `close` made.

**Fix** The root asks `wants_later_rows`, as the others do.

**Test** `tests/bugs/salvage/root_after_a_close_sends_agents_away.py`, which failed before.
