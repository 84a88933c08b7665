# A block of one window erased the straggler

**Found by** An independent test of the report and the viewer, by a model. It was first answered with [a caveat](false_all_clear_on_stalls.md).

**How it showed** With 1,024 ranks and 1,280 steps in 15 to 30 kB, none of 13 threefold lags was in the trace. The brief names that as a failure.

**Cause** Stalls were sought in a block's 64 steps at full detail. A wider block is never tried at full detail.

**Fix** A leaf searches such a block in overlapping parts of 64 steps, and the worst 32 stalls go up the tree. The root stores as many as the pace has room for,
in at most a quarter as much again as the rest of the block. So they never turn a block into a gap, and a block that only just fits has none.
The format already allowed them, and release 1.4.0 lists them.

Now 13 of 13 are listed in 20 kB, and 8 in 15 kB. Of 200 among 16 ranks in 50 kB, 192 are. In nine patterns with two seeds, full detail lists every stall that such a
trace does. Only in independent uniform values do the two choose different ones.

**Cost** Those traces took up to 6% more of their budget, and `simulate` took 0.4 to 1.1 s longer, on 0.4 to 1.4 s.

**Test** `tests/bugs/budget/wide_block_erases_the_straggler.py`.
