# A process that lags threefold for 200 ms is erased

**Found by.** The measurements of the budget, and then an independent test of values.

**How it showed.** At 32,768 ranks with 25% noise and 60 other delays a step, in 1 GB, 12 of 120 such lags were
neither listed nor half visible.

**Cause.** All twelve ran through five or more small regions. Stalls were sought one region at a time, where a
tripling is only four standard deviations of that noise, and each part's excess was too small to win a place.

**Fix.** `summary/joint_lags` adds up the evidence of all regions that rose in one step, and stores the lag as one
stall with its whole excess. That alone left 6 erased: lags were ranked behind the unrelated stalls that shared their
step and main region, so they now form crowds of their own. A first guess, that longer excursions in one part were
hiding them, changed nothing. Naming a lag after its largest part cost some their place on measured timings, so it is
named after the part that stands out most. More room for stalls would have needed a new format, and was not needed.
Now all 120 are listed. `bench/planted_lags.py` plants the same lag in MITgcm's and AMReX's timings at 32,768 ranks,
stretched and in step: none of 365 is erased, before or after. Smaller stalls can still be lost, as
[small-stalls](../small-stalls.md) says, and from the fourth rung on a block keeps only 32. On
MITgcm stretched, `stragglers` lists 65 of the 120 where it listed 73, and the rest are in the values. The cause is not
established: that trace's last block now also has a tenth less room.

**Test.** `tests/bugs/budget/straggler_erased.py`. Also `Stalls.ALagThroughSeveralNoisyRegionsIsKeptWhole`.
