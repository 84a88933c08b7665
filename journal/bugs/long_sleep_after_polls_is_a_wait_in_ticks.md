# In ticks, a long sleep after a loop of polls is saved as waiting

**Found by** reading [an earlier fix](sleep_after_polling_loop_is_wait.md).

**How it showed** A rank slept for 8 s straight after its last poll. 7.4 s were saved as waiting in MPI, with no mark.

**Cause** Only a sleep's end shows that it was no nap, and the ticks are saved before that.

**Fix** It is open, and nothing was tried. The length that the sleep asks for could decide.

**Test** `tests/bugs/polls/long_sleep_after_polls_is_a_wait_in_ticks.py`, which is expected to fail.
