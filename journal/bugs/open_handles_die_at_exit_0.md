# Open handles die at an exit with status 0

**Found by** an independent test of the clients, by a model.

**How it showed** A program returned 0 from `main` without closing its handles. The run was `interrupted`, all ranks had died, and
the last, shorter sum of steps was only a tail.

**Cause** Only the process's own recorder has an exit handler.

**Fix** The library keeps a set of the open handles. After an exit with status 0 has run the program's handlers and destructors, which may
still record or close, it finishes those that are left. First it makes them refuse further calls, and waits for a call that another thread is in.
Their rings stay mapped, so such a thread comes to no harm. A forked child leaves its parent's handles alone.

**Test** `tests/bugs/ends/open_handles_die_at_exit_0.py`, and `test_an_exit_finishes_open_handles` in `tests/test_recorder.py`.
