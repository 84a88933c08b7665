# A program with its own recorder that left by `_exit` in an exit handler lost its last step

**Found by** an independent test of [the fix for exit handlers](work_in_an_exit_handler_is_dropped.md), which had caused it.

**How it showed** The program returned 0, and a handler finalized MPI and called `_exit(0)`. 2 s of 2.5 were missing, and the ranks "died".

**Cause** The finish waited for the handlers whenever the MPI library timed calls. But where that library has not started the recorder, its
`MPI_Finalize` finishes nothing.

**Fix** The library asks for that wait only while the recorder is its own. That left [a corner](linked_program_loses_its_last_step_at_exit.md).

**Test** `tests/bugs/ends/guest_loses_its_last_step_in_an_exit_handler.py`, which failed before.
