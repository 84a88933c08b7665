# Count lists shrink after ranks end

**Found by** An independent check of a record of clients against the promises, by a model.

**How it showed** `slowest --counts` gave short lists, and none at all for some saved steps.

**Cause** Absent ranks were dropped from a stored list, and their places were not filled.

**Fix** Counts and times share `without_absent`.

**Test** `tests/bugs/counts/count_lists_shrink_after_ranks_end.py`.
