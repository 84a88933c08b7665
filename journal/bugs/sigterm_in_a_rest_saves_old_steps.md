# SIGTERM to an aggregator in a rest left up to 10 s of whole steps unsaved

**Found by** an independent test of the core.

**How it showed** 20 of 38 steps were saved when the aggregator left, after all of its 8 s.

**Cause** Its first request covered only the old rows in its leaf. That block began a new rest, so the second request waited for the long beat.

**Fix** Each request ends the rest and goes to the root at once.

**Test** `ends/sigterm_in_a_rest_saves_old_steps`, which fails before the fix.

## It came back on a busy machine

**How it showed** One of the script's four runs saved 33 of 37 steps.

**Cause** The second request came a fixed 1.53 s after the signal, and named the steps that the leaf knew of by then. An agent
that had not spoken by that time was left out. It need not be that late: if it gets the end of one rest and the beginning
of the next in one turn, it has no reason to speak. The root had a like timer, and dropped a wish after 1.8 s although an agent counts as silent only after 3.5 s.

**Options** A longer delay only moves the limit. Counting messages that *arrive* after the signal would take in those that waited in a socket.

**Fix** Progress says when its stalest news of a running rank was sent, on the run's clock. Until that is after the signal, the
aggregator raises its request and the root keeps the wish. The aggregator ends every rest until those steps are saved.

**Tests** `Rest.LetsNoAggregatorStopBeforeTheStepsOfALateAgentAreSaved` pauses an agent for 0 to 5 s at the signal. Before the fix, 33 of
its 120 runs lacked up to 10 steps, all with one host and a pause of 2 s or more. `BlockClockTest.KeepsAWishUntilEveryAgentHasReportedSince` holds the root.
