# A rank that finishes early is listed as the worst straggler

**Found by.** An independent test of the readers.

**How it showed.** One of 24 equal ranks finished after 40 of 600 steps, and its whole life was a stall with a usual
time of zero.

**Cause.** The searches know no departures, and took the zeros after the finish for a fall.

**Fix.** One filter on all that the searches find holds each spell to its own rank's end, as others are held to the
trace's. A long one must fall back before it, and one from step 0 needs four times as many steps of life after it.

**Test.** `tests/bugs/finished_ranks/early_finisher_is_the_worst_straggler.py`, which fails without the fix.
