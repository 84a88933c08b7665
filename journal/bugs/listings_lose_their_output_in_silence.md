# `runs` and `status` exited with 0 when their output could not be written

**Found by** an independent test of the operator's tools.

**How it showed** `laggard runs --json > list` on a full disk left an empty list, with no word. So did the other commands that read no trace.

**Cause** Only the readers of traces checked their writes. The others left theirs to the flush at the exit.

**Fix** `main` flushes and checks the output of every command.

**Test** `test_a_listing_that_cannot_be_written_is_a_failure` in `tests/test_stores.py`.
