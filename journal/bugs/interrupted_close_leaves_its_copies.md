# An interrupted `close` left its copies beside the trace

**Found by.** An independent test of the stores.

**How it showed.** After Ctrl-C, `OUT.work-XXXXXX` stayed, with a copy of all rows and three of the log. So did the trace's draft.

**Cause.** Only destructors removed them.

**Fix.** A small process waits for the end of the one that saves kept rows, and removes the folder. That holds for SIGKILL too, and inside
`run`. Drafts go on a signal as those of `export` do. A draft still outlasts SIGKILL.

**Test.** `tests/bugs/salvage/interrupted_close_leaves_its_copies.py`.
