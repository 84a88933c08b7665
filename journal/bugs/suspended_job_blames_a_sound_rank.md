# A suspended job was told that one rank is overloaded

**Found by** An independent test of ticks, by a model.

**How it showed** The rank that was at work during a suspension of 15 s got that time as its own.

**Cause** An agent knew a stop only by seeing the process's state while it lasted, and a suspension stops the agent too.

**Fix** An agent that has not looked for three beats reads the scheduler's counts at once. A process that was running before, and has had no more time since than the edges of that absence explain, was stopped with it. A stop of ranks in different regions names no region, and the waiting in it is `held`.

The script later failed once on one crowded core. By reading: a rank that mostly sleeps was allowed some 30 ms awake, and queueing for a core as all went on counted as awake. Only time on a core is now compared.

**What it cannot tell** A suspension of under 3.84 s is not seen. A process that falls asleep within a beat or two of its paused agent, and sleeps for as long, is taken for stopped.
No fix is possible, since [the kernel keeps no mark of a stop](short_stops_lose_their_name.md). So the finding gives the fact and the diagnosis apart: the ranks "did not run", and a signal "probably stopped them".
In a shorter suspension the rank at work did take that much longer, and only the reason is missing.

**Test** `tests/bugs/report/suspended_job_blames_a_sound_rank.py`, and `Watched.AProcessThatStoodStillForAsLongAsItsAgentWasStoppedWithIt` and the test after it.
