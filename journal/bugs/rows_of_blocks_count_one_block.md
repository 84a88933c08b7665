# Rows of blocks count one block

**Found by** An independent test with the files and programs of outside users, by a model.

**How it showed** A file with a row for each mesh block had 524,288 cells in a step for 2,621,440, and a host with twice the blocks was called slow.

**Cause** A count's column was taken to repeat one number in all rows of a step and rank, also in those whose times were added up.

**Fix** The numbers add up where the times do, and the regions must agree on the sum. Rows of calls that repeat the rank's number still read as before if the regions have unequally many calls. With equally many they cannot be told from blocks, and now count once for each call, which `replay` says.

**Test** `tests/bugs/import/rows_of_blocks_count_one_block.py`, and `Csv.ACountsColumnAddsUpWhereTheTimesDo`.
