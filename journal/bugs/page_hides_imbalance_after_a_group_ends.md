# After a group had finished, the viewer gave no imbalance to a region that lost 15 s

**Found by.** An independent test of the readers.

**How it showed.** The list of regions said "about 0" where the report's table had 15 s.

**Cause.** The page had its own copy of the formula that [the report had given up](region_table_wrong_after_a_group_ends.md): it scaled the mean of the running ranks by all ranks over the working ones.

**Fix.** The server works the figure out for the steps in view, with the report's groups and the report's function. The page only shows it.

**Test.** `tests/bugs/viewer/page_hides_imbalance_after_a_group_ends.py`, for the whole run and for steps before and after the finish. It fails without the fix.
