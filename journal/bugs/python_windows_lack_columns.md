# Python's `windows()` lacks `step_error` and `region_errors`

**Found by.** An independent test of values, from input to reader.

**How it showed.** The manual says that its columns are the JSON's.

**Cause.** The frame is built from fixed records, and the test's traces had neither field.

**Fix.** It has both, and `folded`.

**Test.** `test_readers_agree.py`, which compares the two on every rung.
