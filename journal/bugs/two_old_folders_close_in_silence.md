# `close` on two backups did not say that the run may have gone on

**Found by.** An independent check of the promises, which found "any two folders" narrowed to "the latest folders".

**How it showed.** `close --data` on backups from the middle of a job wrote a shorter trace, with no word.

**Cause.** A folder cannot hold what was saved after it was copied, and a copy made while a store ran has the same
bytes as one made after it was killed at that moment. So the two cannot be told apart, and gathering copies is the
usual way to close a run.

**Fix.** Any two stores' own folders give every saved window, and the manual says so again. `close` knows copies by
their birth time, and says that the trace lacks whatever was saved after they were made. It neither warns nor marks
the trace, unless another folder or kept rows show that something is missing.

**Test.** `test_close_says_when_its_folders_are_copies` in `tests/test_stores.py`.
