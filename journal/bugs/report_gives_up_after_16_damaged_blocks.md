# Flaws in 1% of a long trace make `report` answer nothing

**Found by.** An independent test of long runs.

**How it showed.** With 20 of 2,000 summaries damaged, `report` printed one error.

**Cause.** Over 16 unreadable blocks were taken for stores out of reach, even in a file.

**Fix.** The two are told apart by the error's type, and the count is gone.

**Test.** `tests/bugs/readers/report_gives_up_after_16_damaged_blocks.py`.
