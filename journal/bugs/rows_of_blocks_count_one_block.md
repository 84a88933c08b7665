# Rows of blocks count one block

**Found by** An independent test with the files and programs of outside users, by a model.

**How it showed** A file with a row for each mesh block had 524,288 cells in a step for 2,621,440, and a host with twice the blocks was called slow.

**Cause** A count's column was taken to repeat one number in all rows of a step and rank, also in those whose times were added up.

**Fix** The numbers add up where the times do, and the regions must agree on the sum. Rows that [repeat a number of their rank's own](repeated_calls_multiply_a_count.md) are calls, and read as before. Calls cannot be told from blocks where all ranks have one number and unequally many rows. Those are read as blocks, and `replay` says so.

**Test** `tests/bugs/import/rows_of_blocks_count_one_block.py`, and `Csv.ACountsColumnAddsUpWhereTheTimesDo`.
