# `#region=1` is refused on the page for two traces

**Found by.** An independent test of the report and the viewer.

**How it showed.** The page said that neither run has the region.

**Cause.** It knew regions only by name.

**Fix.** A number that is no region's name is a column of A.

**Test.** `tests/bugs/viewer/pair_region_number.py`.
