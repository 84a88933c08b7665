# A loop of polls that rests in a plain `read` is booked as work

**Found by** reading [the fix that times naps](sleep_elsewhere_turns_work_into_waits.md).

**How it showed** A rank read a timer's descriptor between its polls. All of its 1.5 s of waiting were work off the processor.

**Cause** Only sleeps, and timed waits that run out, are naps.

**Fix** A program that reads its input from a pipe, and polls between the pieces, makes the same calls and sleeps as much. So that time is [undecided](../undecided-time.md).
The agent's peeks tell it from a plain sleep and from reading a file, which stay work. It is a sampled time: in a run of 2 s, 1.3 s of 1.5 were undecided, and the rest was within the stated error.

**Test** `tests/bugs/polls/blocking_between_polls_is_work.py`.
