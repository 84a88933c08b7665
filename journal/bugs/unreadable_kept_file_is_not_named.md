# `close --rows` passes over a file that it may not read, names neither it nor the error, and exits 0 with those steps a gap

**Found by.** An independent test of salvage, by a model.

**How it showed.** Trigger: one host's kept file cannot be opened, as when another account copied it.

**Cause.** Every error in opening a file of kept rows was dropped.

**Fix.** It is remembered, and told with status 1 if rows are lacking. See [unread is not
absent](../unread-is-not-absent.md).

**Test.** `tests/bugs/salvage/unreadable_kept_file_is_not_named.py`.
