# A death during a restart is dated decades late

**Found by** an independent test of the core, by a model.

**How it showed** The ranks had `windows` at `steps`. The aggregator and one agent were killed, a rank on another host
died, and they were started again. `info` dates that death 2,486,718,569 s after the start, and says that a later one
died first, 6 times of 6. A random trial showed it first, with no pause of the other agent.

**Cause** The new root has only a stand-in for the clock of the run. `Agent::adopt_rings` asks only `is_known`, and
`RingClock::suits` always holds for a ring without ticks, so that ring is told the stand-in. Its opening becomes
`first_start_ns` of the census, from which `endings_of` (`src/tree/root/block_ends.cc`) counts.

**Fix** No ring is told a stand-in. One without ticks keeps what it was told before, or goes by its calendar.

**Test** `tests/bugs/ends/death_in_a_restart_is_dated_decades_late.py`.
