# `export` wrote into another user's pipe

**Found by** An independent test of the readers.

**How it showed** A second user made a pipe under the name of `--out` in a shared folder, and read the values.

**Cause** Any pipe was taken for one that the user had meant.

**Fix** Only the user's own and root's are. Another's is refused like a file of that name.

**Test** `tests/bugs/readers/export_writes_into_another_users_pipe.py`, which fails without the fix.
