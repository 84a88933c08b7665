# A `close` that was killed before its end cost the rows that came later

**Found by** a test of a case that an earlier fix had left untried.

**How it showed** `close` marked an absent host's steps as a gap, and was killed before the end was saved. That host's
agent then handed its rows over. A second `close`, one with `--rows`, and a returning aggregator each ended the run with 8
of 60 steps and no warning, and the stores deleted the segments.

**Cause** Only the end said that rows were lacking. Whoever went on from the gap lacked no row of a later step, and so
wrote an end that wanted none.

**Fix** `may_fill_last_gap` says that the last record gave up on steps which no ring has freed. `close` then saves only
an end that keeps the segments, and makes its file anew from the gap. A new root takes such a gap for
[one of its own deadline](deadline_frees_rows_of_a_host_that_stays_away.md).

**Test** `tests/bugs/salvage/close_killed_before_its_end_drops_late_rows.py`, which failed in all three ways before.
