# SIGTERM to an aggregator in a rest left up to 10 s of whole steps unsaved

**Found by** an independent test of the core.

**How it showed** 20 of 38 steps were saved when the aggregator left, after all of its 8 s.

**Cause** Its first request covered only the old rows in its leaf. That block began a new rest, so the second request waited for the long beat.

**Fix** Each request ends the rest and goes to the root at once.

**Test** `ends/sigterm_in_a_rest_saves_old_steps`, which fails before the fix.
