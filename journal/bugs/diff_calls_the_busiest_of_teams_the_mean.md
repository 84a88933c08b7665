# `diff` called the busiest of several teams the mean process

**Found by** The oracle, in 8 of 1,000 runs.

**How it showed** Without a clock, "the mean process took 2.11 s against 3.52 s", where it took 2.53 s.

**Cause** [A fix](small_wait_hides_a_rebalancing_from_diff.md) took a rank with more work than the mean one's sums for a sign of missing waits. Teams that never meet give that too.

**Fix** Waits count as missing only if they differ among the ranks by under a tenth of what the work does.

**Test** `test_diff_takes_the_mean_of_teams_that_end_apart` in `tests/test_oracle_last_pass.py`.
