# "Slowest ranks first" can put the slowest rank last

**Found by.** An independent test of the report and the viewer.

**How it showed.** On 512 blocks, a rank with 77 s more than any other was 16th of 16.

**Cause.** The order came from a sample of at most 256 blocks.

**Fix.** It reads the levels of every block. Adding the exact lists of the skipped blocks was suggested, but a rank
that is eleventh throughout would still be missed. The first such order of a long, wide run takes as long as `export
--format weights`.

**Test.** `tests/bugs/viewer/slowest_order_sampled.py`.
