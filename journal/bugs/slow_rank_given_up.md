# A slow process was given up because another host was away

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** A step of 30 s, past a deadline of 12 s, became a gap when another host's agent restarted. In `short_outage_passes_the_deadline`,
a cut of half the deadline lost steps that were older than it.

**Cause** The deadline applied to every step as soon as any rank was silent.

**Fix** Progress says from which step on the silent ranks owe rows. The deadline counts only while they hold up the next step, and
from when they were last heard.

**Test** `ends/slow_rank_given_up`, `failover/short_outage_passes_the_deadline`;
 `BlockClockTest.GivesUpNoSlowProcessForAnotherHostsSilence`.
