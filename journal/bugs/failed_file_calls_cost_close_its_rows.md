# A few failed file calls made `close` leave out the sealed rows in silence

**Found by.** An independent test of salvage, by a model.

**How it showed.** After three ESTALE in a row, `close --data` saved 128 of 500 steps, and exited with 0.

**Cause.** Whatever could not be listed or read counted as absent.

**Fix.** See [unread is not absent](../unread-is-not-absent.md).

**Test.** `tests/bugs/salvage/failed_file_calls_cost_close_its_rows.py` fails each call on a segment in turn, in about 450 tries.
