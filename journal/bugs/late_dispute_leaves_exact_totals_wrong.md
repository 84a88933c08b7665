# A region's kind that was settled late left earlier totals wrong, and exact

**Found by.** An independent test of the readers.

**How it showed.** One rank called `io` a wait from the start, and the others called it work from step 130 on. It counted as work, but `slowest --total` and the viewer left it out of the earlier steps, and named the wrong slowest rank.

**Cause.** Each block stores total work by the kinds of its own time, and readers passed that on.

**Fix.** Readers work such a block's totals out anew. The sums stay exact. The lists do so with up to ten ranks, and otherwise come from decoded values with their error. The viewer's coarsest pictures of those steps add up the work regions' own, and the report marks its table of processes as estimates.

**Test.** `tests/bugs/viewer/late_dispute_leaves_exact_totals_wrong.py`, which fails without the fix. Its first form also passed a wrong rank that was not called exact; it now requires the right one, with 4 and 12 ranks.
