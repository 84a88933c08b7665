# The page for two traces drops the doubts of `diff`

**Found by.** An independent test of the report and the viewer.

**How it showed.** A change that `diff` marks with `?` was shown as plain.

**Cause.** `api/diff` did not send `doubtful` or the included regions.

**Fix.** It sends both, and the page shows them with the same note.

**Test.** `tests/bugs/viewer/pair_drops_doubts.py`.
