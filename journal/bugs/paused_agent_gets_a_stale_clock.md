# An agent that was paused across the launch saved its ranks' time too early

**Found by** an independent test of the core.

**How it showed** One of two equal ranks was 7.4 s ahead in ticks, with no gap.

**Cause** A ring is told only once where its time lies. The agent's first reading of the run's clock had waited 8 s in its socket.

**Fix** An agent tells its rings only after a hello has been answered within 20 ms. That limit doubles with each round that misses it, so slow
links take a few rounds, and no single delay counts. It costs one round trip at the start.

**Test** `ticks/paused_agent_gets_a_stale_clock`, which fails before the fix.
