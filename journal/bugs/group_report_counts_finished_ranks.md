# `report --group` and `diff` counted finished ranks as zero

**Found by** An independent test of the operator's tools.

**How it showed** They gave load balances of 0.66 and 0.54, where the whole report has 0.99.

**Cause** Both divided by all ranks.

**Fix** Both take the balance among the ranks that still run, of the run and of each region. The totals of `diff` stay over all ranks, as
the report's account is.

**Test** `tests/bugs/finished_ranks/group_report_counts_finished_ranks.py` and `tests/bugs/diff/diff_counts_finished_ranks.py`.
