# A loop of polls that rests in a plain `read` is booked as work

**Found by** reading [the fix that times naps](sleep_elsewhere_turns_work_into_waits.md).

**How it showed** A rank read a timer's descriptor between its polls. All of its 1.5 s of waiting were work off the processor.

**Cause** Only sleeps, and timed waits that run out, are naps.

**Fix** A program that reads its input from a pipe, and polls between the pieces, makes the same calls and sleeps as much. So that time is [undecided](../undecided-time.md).
The agent's peeks tell it from a plain sleep and from reading a file, which stay work. Time that no sample explains in such a stretch is undecided too.

**Still open** On a busy machine, up to the first 0.16 s of a run stayed with `main` as unexplained work, which counts in its stated error. We suspect that those rows went before the first peek, and did not establish that.
The script first judged the whole run, and failed once for that and for the reads' own time on the processor, which is work.

**Test** `tests/bugs/polls/blocking_between_polls_is_work.py`.
