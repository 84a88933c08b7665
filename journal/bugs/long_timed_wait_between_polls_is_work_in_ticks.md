# In ticks, a long timed wait between polls is saved as work

**Found by** reading [an earlier fix](timed_wait_between_polls_is_work.md).

**How it showed** A rank rested twice for 12 s between its polls. Only 8.8 s were saved as waiting. Rests of 4 s are saved rightly.

**Cause** Only a timed wait's end shows that it was a nap, and the ticks are saved before that.

**Fix** It is open, and nothing was tried. Such ticks could state an error.

**Test** `tests/bugs/polls/long_timed_wait_between_polls_is_work_in_ticks.py`, which is expected to fail.
