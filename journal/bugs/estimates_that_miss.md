# About one drawn program in twenty gets a false statement, mostly a saving that is off by over twofold

**Found by** The oracle, `bench/oracle/score.py`.

**How it showed** In 1,000 runs from seed 7,300,001, 45 had a false statement in release 1.2 and 41 have now, with new rules for the
all-clears. 87.0% of 1,793 savings were close, and 86.5% of 1,836 are: losses that got no finding now get one, and those are harder to
price. Of 1,000 fresh runs from seed 9,100,001, 54 had one and 56 have, and the close savings went from 87.8% to 87.2%. Of 12 runs with
`--long`, one has.

**Cause** The runs were sorted by cause. About a quarter have a slow transfer on a few ranks, whose values are those of a transfer that all
have, or in ticks those of light ranks. About a fifth are in ticks. Most others have causes that share ranks or steps, so that the split of
their saving is a guess. Without a clock, the wall time of loosely coupled ranks comes from decoded sums, and is 2 to 3% off in 4 runs of
1,000.

**Still open** Three things were tried and kept, and together they mend only a few runs. The longest rank's unexplained time now widens the
ranges of loose programs. Stalls on no particular ranks get the range between their two readings. What is left beside those, or beside a
slowdown, gets a range too. Pricing [the whole field](swinging_load_underpriced.md) mended one run and spoilt another, in which stalls lie
on the moving load. A listed stall must now keep half of its excess at the error bounds, but 2 of the fresh runs still list one that rose by
less than is told. Nothing was tried for savings in ticks, for those that depend on the budget, for weights on a small spot, or for healthy
runs that are blamed (4 of 134 under one measured noise, as before). The programs of the blind trials are lost, so those were not scored
again.

**Test** `test_the_reports_estimates_hold_in_hard_programs` in `tests/test_oracle.py`, which is expected to fail.
