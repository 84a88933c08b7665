# Open handles die at an exit with status 0

**Found by** an independent test of the clients, by a model.

**How it showed** A program returned 0 from `main` without closing its handles. The run was `interrupted`, all ranks had died, and
the last, shorter sum of steps was only a tail.

**Cause** Only the process's own recorder has an exit handler. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/ends/open_handles_die_at_exit_0.py`.
