# A program that is clean under valgrind fails under `run`

**Found by.** An independent test of the clients.

**How it showed.** With `--error-exitcode=9` it exited with 9.

**Cause.** The MPI library finds the end of its stack with a call that fails on a hole. That was `msync`, whose range
valgrind checks, and the range has bytes that are not in use.

**Fix.** It asks `mincore`, a megabyte at a time from the top. `madvise` would need one call, but it changes the
mappings beyond the hole.

**Test.** `tests/bugs/in_process/valgrind_fails_under_run.py`, which fails without the fix.
