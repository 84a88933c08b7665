# A run's only block keeps room for a last one

**Found by.** An independent check of changed tests.

**How it showed.** A replay of 64 steps used 68% of a budget of 6,500 bytes, where release 1.2 used 90%, and its steps
were further off. We had first raised that test's budget, on the wrong guess that the last block used to pass 90%.

**Cause.** The pace keeps 1 KiB for the last block, and a block is not known to be the last until its ranks have
finished.

**Fix.** A block that is the whole plan keeps none. The test has its budget back.

**Test.** `test_a_step_in_which_some_ranks_write_reads_as_such_in_a_wide_window`, which fails without the fix.
