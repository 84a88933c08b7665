# A finish in a damaged block is dated at the block's end

**Found by.** An independent test of the fixes to the readers, as a lead.

**How it showed.** A rank that finished after step 83 was said to have finished "after step 127".

**Cause.** The next ledger tells who has left, but not when, and readers told the latest possible step as a fact.

**Fix.** Such a departure carries the lost steps. The text says "in the lost steps 64-127", and the JSON has
`earliest_step`.

**Test.** `tests/bugs/finished_ranks/lost_block_misdates_a_finish.py`, which fails without the fix.
