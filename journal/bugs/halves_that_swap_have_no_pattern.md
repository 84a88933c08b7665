# Two halves that are heavy in turn lost 30% of the run to "no pattern"

**Found by** An independent test of the operator's tools.

**How it showed** They swapped in every step.

**Cause** Both sets were found, priced at nothing and dropped.

**Fix** That of [day_and_night_priced_at_nothing](day_and_night_priced_at_nothing.md).

**Test** `tests/bugs/report/halves_that_swap_have_no_pattern.py`.
