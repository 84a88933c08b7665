# `close --rows --if-any` ends a run that lacks rows with no mark

**Found by** an independent test of the operator's tools, by a model.

**How it showed** One of two hosts had sealed its rows. The form of `close` that `run` prints ended the run for good
after 16 to 40 of 500 steps, with no warning, and `info` said only "closed". Without `--rows DIR --if-any` it warns and
marks the end, as docs/stores.md promises. 5 of 5.

**Cause** The last branch of `Completer::end_on_stores` (src/salvage/completion.cc) calls `close_run` without a `GoOn`,
so `may_lack_rows` is never set. That branch and the one before it also leave `result_.end` empty, so no doubt of the
end is printed.

**Fix** Both branches are gone. That end is now made by the code of a plain `close`.

**Test** `tests/bugs/salvage/close_if_any_marks_no_lacking_rows.py`.
