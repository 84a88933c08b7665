# Light ranks were named in an overload because they completed a pattern

**Found by.** Drawn runs with ranks that finish.

**How it showed.** Five of eight ranks were 60% heavier, and ranks 0 and 3 of those finished early. The report named ranks 6, 2 and 7 too, which were light.

**Cause.** The search prefers sets with a pattern, here every third rank. The gate measured only the set's mean.

**Fix.** In a set of up to 16, each rank is measured on its own, and one with under a tenth of the set's excess is left out. Measured against the peers' mean, that lost true ranks wherever many peers had a cause of their own, so the yardstick is the quickest fifth. Under much noise a light rank can therefore stay. The heavy ranks that run on can still be in two findings, of which each is true. The oracle's false runs stayed at 37 in 1,000.

**Test.** `tests/bugs/finished_ranks/finish_leaves_half_heavy.py`, which fails without the fix.
