# A loop of polls that rests in a plain `read` is booked as work

**Found by** reading [the fix that times naps](sleep_elsewhere_turns_work_into_waits.md).

**How it showed** A rank read a timer's descriptor between its polls. All of its 1.5 s of waiting were work off the processor.

**Cause** Only sleeps, and timed waits that run out, are naps.

**Fix** It is open. A program that reads its input piece by piece, and polls between the pieces, makes the same calls and sleeps as much. Taking all sleep between polls for waiting was the bug that the earlier fix mended.

**Test** `tests/bugs/polls/blocking_between_polls_is_work.py`, which is expected to fail.
