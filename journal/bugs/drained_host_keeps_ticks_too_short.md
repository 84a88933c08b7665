# In ticks, giving back a host during another's outage makes a gap

**Found by** an independent test of the core.

**How it showed** One agent was paused for 21 s, so that its rank's ticks doubled. Another host finished and was given back. 76 ticks became a
`ring_full` gap. Where they had doubled only once, they were saved instead with twice their time and none, in turn.
It needs no outage if the leaving rank began later, and ends within a beat after an older one's ticks doubled with age: that cost 2 to 26 ticks.

**Cause** The host that left had handed in short ticks, so the run keeps those until they are settled. The other's long pieces cannot be cut so finely.

**Fix** A piece of two ticks now makes a gap too, as longer ones did, unless ticks are of 20 ms or less.

**Second fix** The gap stayed, since longer ticks would have lost the rows of the host that left. A [segment](../segments.md) has that host's pieces, so they are cut anew.

**Test** `ends/drained_host_keeps_ticks_too_short` and `ends/drained_host_at_a_doubling_makes_a_gap`; `ends/drained_host_doubles_anothers_ticks`; `TickTest.APieceOfTwoTicksIsNeitherOfThem`.
