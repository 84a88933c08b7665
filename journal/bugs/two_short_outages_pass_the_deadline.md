# Outages that the rings outlasted were given up at the deadline

**Found by** an independent test of the core. The second half was found by comparing the manual with itself.

**How it showed** Two outages of 15 and 17 s overlapped, and a deadline of 20 s made a gap. And with the defaults, one of over
900 s made a gap though rings held an hour of steps, or any length of ticks.

**Cause** One time stood for all silent ranks. The default deadline did not look at the rings.

**Fix** That time starts anew when another step becomes whole. Unless a deadline is set, rows are given up only when other rings
are nearly full, or 900 s after the other ranks have ended. The cost is that a lost host's gap is marked later.

**Test** `failover/two_short_outages_pass_the_deadline`; `BlockClockTest.ASecondSilentHostDoesNotInheritTheFirstOnesTime`,
`BlockClock.WithoutADeadlineWaitsForASilentHostWhileTheRingsLast`.
