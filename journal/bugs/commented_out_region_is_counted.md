# A region whose rows are all commented out is counted in silence

**Found by.** An independent test of the readers.

**How it showed.** With the region in the first column, `#io` became a region, and nothing said so.

**Cause.** Such a row was refused only if another had the bare name.

**Fix.** `replay` says that it takes it for a region. It cannot refuse it, since `#pragma omp for` is a fair name.

**Test.** `tests/bugs/import/commented_out_region_is_counted.py`, which fails without the fix.
