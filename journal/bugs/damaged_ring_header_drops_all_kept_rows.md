# One bad bit in a kept ring's header dropped all kept rows in silence

**Found by.** An independent test of the stores.

**How it showed.** `close --rows` said that it had the rows of 4 ranks, and wrote 64 of 200 steps with no gap or
warning.

**Cause.** The bit was in the time at which the ring was opened, by which a root tells launches apart. It saved
nothing of what looked like another launch, and ended the run because it had been told to.

**Fix.** The root [is no longer told to](run_deletes_rows_that_it_did_not_save.md). That first left no file at all.
Now an attempt that comes to a halt writes what it has, marks the trace with `may_lack_rows`, warns and exits with 1,
and nothing is deleted. The rows are not forced in, since nothing says which ring is wrong. The 25 s of patience grow
by 5 ms a rank, because one host then does the work of all.

**Test.** `tests/bugs/stores/damaged_ring_header_drops_all_kept_rows.py`. Its check is stricter than as found: it
wants the saved steps and the mark too.
