# A loop of polls that rests in a plain `read` is booked as work

**Found by** reading [the fix that times naps](sleep_elsewhere_turns_work_into_waits.md).

**How it showed** A rank read a timer's descriptor between its polls. All of its 1.5 s of waiting were work off the processor.

**Cause** Only sleeps, and timed waits that run out, are naps.

**Fix** A program that reads its input from a pipe, and polls between the pieces, makes the same calls and sleeps as much. So that time is [undecided](../undecided-time.md).
The agent's peeks tell it from a plain sleep and from reading a file, which stay work. Time that no sample explains in such a stretch is undecided too.

**A run's first rests** stayed with `main` for up to 0.16 s. A log of each look showed two causes. A look that followed another within a millisecond saw no new time, and so had no doubt, and let all rows go before any sample had come.
Doubt now takes a quarter of a second to clear. And a spell that was sampled only in its last moment had its sleep cut down to what the scheduler had counted in that moment, which was nothing. Its sleep is now counted over all of it, and a rest is not cut down at all.
The script now allows its first ten steps no more work than the later ones. In twelve runs each, those steps had up to 0.13 s of work too much before, and none after.
The script first judged the whole run, and failed once for that and for the reads' own time on the processor, which is work.

**Test** `tests/bugs/polls/blocking_between_polls_is_work.py`.
