# New agent forgets a death before the first root

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** An agent sees a rank die before the aggregators have started, and is later restarted at once. All ranks lose every tick from that death until the restart. Release 1.4.0 saves them all.

**Cause** ProcessRing::refresh keeps its sightings only in a ring that has been told the run's clock.

**Fix** It notes it from its first look on.

**Test** `ends/new_agent_forgets_a_death_before_the_first_root`.
