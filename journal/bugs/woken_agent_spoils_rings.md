# An agent that woke beside its successor spoiled the rings

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** Over a hundred steps became gaps with false causes.

**Cause** It took the ring's newer tail for a stray write, and wrote its own back.

**Fix** A reader takes a later tail that points at a sound piece, and writes its own only if the ring's is still the one that it
saw. A lock on the folder was not chosen, since a paused agent would keep it.

**Test** `ticks/woken_agent_spoils_rings`; `TickTest.AnAgentThatWakesFollowsTheOneThatStoodInForIt`.
