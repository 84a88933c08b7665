# An outage that ends a second before the rings are full can still overflow them

**Found by** the first form of [another bug's script](common_outage_within_the_rings_makes_a_gap.md), which failed in 2 runs of 6.

**How it showed** Up to 24 steps were a `ring_full` gap.

**Cause** Saving resumes 0.4 to 1.6 s after the last link has healed, mostly since TCP repeats a first packet only after a second. Rows are freed only once saved.

**Still open** Dialling more often could shorten that time, which was not tried, but nothing can remove it.

**Test** `failover/rings_fill_while_links_reopen`, which
checks that the run ends with every step, and that only those of the time that recovery may take are gaps, with their true cause. `Outage.ThatEndsJustBeforeTheRingsAreFullIsExpectedToOverflowThem` shows what is open.
