# One bad bit in a kept ring's header dropped all kept rows in silence

**Found by.** An independent test of the stores.

**How it showed.** `close --rows` said that it had the rows of 4 ranks, and wrote 64 of 200 steps with no gap or
warning.

**Cause.** The bit was in the time at which the ring was opened, by which a root tells launches apart. It saved
nothing of what looked like another launch, and ended the run because it had been told to.

**Fix.** The root [is no longer told to](run_deletes_rows_that_it_did_not_save.md). That first left no file at all.
Now an attempt that comes to a halt writes what it has, marks the trace with `may_lack_rows`, warns and exits with 1,
and nothing is deleted. The 25 s of patience grow
by 5 ms a rank, because one host then does the work of all.

That still lost every kept step, as did a bad bit in most other fields of a header or in the index. To force the rows in would be a guess, since nothing
says which ring is wrong. So a host now keeps a second, checksummed copy of its index and of each ring's header and regions, in the file `heads`, and
`close` reads the rings through that. It costs one more file for each host. Rows that release 1.2 kept have no such copy, and get the mark.

**Test.** `tests/bugs/salvage/damaged_ring_header_drops_all_kept_rows.py`. Before the second copy, 13 of its 17 kinds of damage lost steps.
