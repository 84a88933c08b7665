# A slowed function can get well under its added time

**Found by** [plantings in real programs](../naming-under-noise.md#the-score), where one got 43% in OpenFOAM and 65% in Meep.

**How it showed** One of twelve functions adds 30% to a rank's time for 5 s. In five runs on a busy machine it got 75, 96, 97, 104 and 106% of that.

**Cause** The excess is measured, but only samples can place it, and 5 s give at most 500. What they do not place stays with the function around it,
and counts in the stated error.

**Still open** Giving all of an excess to the likeliest function [blamed wrong ones](programs_with_their_own_books.md), and closer sampling would pass the 1%.
A [stale share of queueing](blocked_rank_is_placed_in_main.md) has been mended since, and hosts now agree on callers. The plantings were not run again, and
sampling on Arm has still never run there.

**Test** `tests/bugs/function_names/slowed_function_gets_less.py`, which
checks that what the function lacks is within its stated error.
