# Nothing said that a rank without its path file had no names

**Found by** an independent test of [the fix for little shared memory](short_shared_memory_invents_a_group.md).

**How it showed** A program that ended before its agent began had all its time in `other work` and `other waits`, without a word.

**Cause** The agent only logged that it could not open the path file.

**Fix** It marks that rank's `other work` as unread, and `run` and `report` say so. The names are still lost.

**Test** `tests/bugs/function_names/short_shared_memory_loses_names_in_silence.py`, which failed before.
