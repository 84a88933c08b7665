# Death in an agents outage costs all its ticks

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** One rank dies while its agent is away. All ranks lose every tick from then until the agent is back, though their rings have them. Release 1.4.0 saves them all, and rightly.

**Cause** unseen_until_ns (src/tree/leaf/heard_process.cc) makes a gap of all ticks in which the rank may have hung.

**Fix** None. A rank that dies at once leaves the same ring as one that hangs first, so saving these ticks would bring back [wrong values](unseen_death_erases_the_hang_before_it.md). It would take a second witness of deaths on each host.

**Test** `ends/death_in_an_agents_outage_costs_all_its_ticks`.
