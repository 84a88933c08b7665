# The slowest ranks were said to be ahead in the wrong region

**Found by** an independent test, by a model.

**How it showed** With 100 regions, up to six of the ten slowest ranks got a region that held little of their lead.

**Cause and fix** See [facts in the readers](../facts-in-readers.md#where-a-rank-was-ahead).

**Test** `tests/bugs/report/mostly_in_names_the_wrong_region.py`, which fails without the fix.
