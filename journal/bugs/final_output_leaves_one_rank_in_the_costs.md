# Final output leaves one rank in the costs

**Found by** An independent test with the files and programs of outside users, by a model.

**How it showed** After a final output on rank 0, the exported costs had a speed for that rank alone.

**Cause** Only ranks that were present in the very last plane were listed.

**Fix** Every rank is listed, and goes by the planes in which it ran. An end that most ranks have no part in is left out of the fit and the speeds.

**Test** `tests/bugs/counts/final_output_leaves_one_rank_in_the_costs.py`.
