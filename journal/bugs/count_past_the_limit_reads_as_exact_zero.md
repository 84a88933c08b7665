# Count past the limit reads as exact zero

**Found by** An independent check of a record of clients against the promises, by a model.

**How it showed** A count of 104 read as 0 with an error of 0, from the block on in which a lower rank named the 65th.

**Cause** Readers took a count that a block lacks for zero, even if the block said that it had left some out.

**Fix** `Block::may_lack_count` makes it unknown in lists, exports, Python and the viewer, and the fit of costs leaves such blocks out.

**Test** `tests/bugs/counts/count_past_the_limit_reads_as_exact_zero.py`.
