# In ticks, a long timed wait between polls is saved as work

**Found by** reading [an earlier fix](timed_wait_between_polls_is_work.md).

**How it showed** A rank rested twice for 12 s between its polls. Only 8.8 s were saved as waiting. Rests of 4 s are saved rightly.

**Cause** Only a timed wait's end shows that it was a nap, and the ticks are saved before that.

**What failed** We took a timed wait for a nap from its start, once one of over a second had run out at that place. The script then had 16 to 17 of its 24 s, since the first rest still proves itself too late.
But an independent test of that fix, by a model, had such a wait woken after 8 s, and most of that was saved as waiting. So it was undone. As with [a long sleep](long_sleep_after_polls_is_a_wait_in_ticks.md),
no guess is right for both.

**Fix** The ticks that must be saved before the wait's end are [undecided](../undecided-time.md). The script has 9.3 s of waiting, 14.7 s undecided, and no work.

**Test** `tests/bugs/polls/long_timed_wait_between_polls_is_work_in_ticks.py`. `woken_wait_after_a_rest_is_a_wait_in_ticks.py` guards against the other fault.
