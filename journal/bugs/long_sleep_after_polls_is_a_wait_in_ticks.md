# In ticks, a long sleep after a loop of polls is saved as waiting

**Found by** reading [an earlier fix](sleep_after_polling_loop_is_wait.md).

**How it showed** A rank slept for 8 s straight after its last poll. 7.4 s were saved as waiting in MPI, with no mark.

**Cause** Only a sleep's end shows that it was no nap, and the ticks are saved before that.

**What failed** We had the wrapper read how long the sleep was to last, and took one of over four times the loop's last nap for work until a poll followed. The script passed.
But an independent test of that fix, by a model, found two new faults, so it was undone:

- A loop that polls quickly, sleeps for 12 s and polls again had 7 s of that saved as work. Until the sleep ends, it has made the same calls as the script's program. So no guess is right for both.
- A sleep with a bad pointer killed the program, where it fails with `EFAULT`.

**Fix** The process tells the agent of each rest that it cannot judge yet. Ticks that must be saved before its end are [undecided](../undecided-time.md): 3.0 s of that sleep. The others are work.

**Test** `tests/bugs/polls/long_sleep_after_polls_is_a_wait_in_ticks.py`. `longer_sleep_between_polls_is_work_in_ticks.py` and
`in_process/sleep_with_a_bad_pointer_kills_program.py` guard against those two faults.
