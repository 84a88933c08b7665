# With an idle rank, the same waiting was both a finding and "a further" loss

**Found by** An independent test of the answers.

**How it showed** 5.03 s and a further 3.85 s, of 5.14 s.

**Cause** Lasting differences were evened out by multiplying each rank's time, which gives a rank at zero nothing.

**Fix** A rank that is nearly idle is filled up with a share of the mean. The sums are also checked in the end
([saving_passes_cost](saving_passes_cost.md)).

**Test** `tests/bugs/report/idle_rank_counted_twice.py`.
