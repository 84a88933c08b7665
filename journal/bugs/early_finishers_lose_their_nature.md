# Of a host that finishes early, `report` cannot tell more work from a slower machine, though the counts do

**Found by** an independent test of the readers, by a model.

**How it showed** Ranks 12-15 have twice the cells and take twice the time, until they finish after 100 steps of 300. Their finding has no `nature` and no word of the cells. A rank that took twice as long for the same cells gets "Overloaded ... move some of that work".

**Cause** The peers of a finding were the ranks that no finding names, and "Running on alone" named all the others.

**Fix** Ranks that only ran on remain peers.

**Test** `tests/bugs/counts/early_finishers_lose_their_nature.py`.
