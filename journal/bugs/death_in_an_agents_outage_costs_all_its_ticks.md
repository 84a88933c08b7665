# Death in an agents outage costs all its ticks

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** One rank dies while its agent is away. All ranks lose every tick from then until the agent is back, though their rings have them. Release 1.4.0 saves them all, and rightly.

**Cause** unseen_until_ns (src/tree/leaf/heard_process.cc) makes a gap of all ticks in which the rank may have hung.

**Fix** None. A rank that dies at once leaves the same ring as one that hangs first, so saving these ticks would bring back [wrong values](unseen_death_erases_the_hang_before_it.md).
Release 1.4.0 was right here only by chance. That the other ranks go on proves nothing, since ranks need not wait for each other. It would take a witness of SIGKILL that outlives
the agent. The kernel dates the release of a System V segment, but only to the calendar's second, and a segment for each rank would outlive a killed job and use up the host's 4,096. That was not built.

**Test** `ends/death_in_an_agents_outage_costs_all_its_ticks`.
