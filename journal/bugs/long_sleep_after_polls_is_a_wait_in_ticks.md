# In ticks, a long sleep after a loop of polls is saved as waiting

**Found by** reading [an earlier fix](sleep_after_polling_loop_is_wait.md).

**How it showed** A rank slept for 8 s straight after its last poll. 7.4 s were saved as waiting in MPI, with no mark.

**Cause** Only a sleep's end shows that it was no nap, and the ticks are saved before that.

**Fix** The wrapper reads how long the sleep is to last. One of over four times the loop's last nap is work until a poll follows, which is the rule that its end already applied.

**Cost** If a poll does follow, the ticks that were saved meanwhile have it as work, like [a loop's first long rest](long_timed_wait_between_polls_is_work_in_ticks.md). Naps that only double are not affected.

**Test** `tests/bugs/polls/long_sleep_after_polls_is_a_wait_in_ticks.py`, which failed before, and `PollingLoopTest.ASleepThatAsksForFarMoreThanTheLoopsNapsIsNoWaitFromItsStart`.
