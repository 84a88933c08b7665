# In a coupled run, `diff` and the report's JSON compared a region's ranks with those that never enter it

**Found by** An independent test of the readers.

**How it showed** Two perfectly even components each had a balance of 0.50, where the report's table said 0.99.

**Cause** Only that table left out the groups with no work in a region.

**Fix** One function finds those that work there, for all three. `mean_ns` stays over all ranks, as release 1.2 documents it. For a run of several
groups, `diff` now decodes as many values as a report does.

**Test** `tests/bugs/report/coupled_regions_balance.py`.
