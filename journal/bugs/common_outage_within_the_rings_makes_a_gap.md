# An outage of all hosts that the rings outlasted made a gap as it healed

**Found by** an independent test of the core.

**How it showed** Rings were nine tenths full, and 50 of their 290 steps became a `missing` gap.

**Cause** The 10 s that rows get to move had passed while nobody could be heard. So the first host's word that its rings were nearly full gave up the others.

**Fix** That rule waits 10 s from when a first running rank is heard again. If the others stay away, that host's rings may overflow meanwhile.

**Test** `failover/common_outage_within_the_rings_makes_a_gap`, which fails 8 times of 8 before the fix; `BlockClock.GivesAllHostsTimeToReturnOnceTheFirstHas`.
Its first form left the rings 1.05 s after the last link had healed, and they really overflowed in 2 runs of 6: saving resumes 0.4 to
1.6 s later, since TCP repeats a first packet only after a second. The program now slows down for that time.
