# Live readers lost a run whose trace took a numbered name

**Found by.** An independent test of the operator's tools.

**How it showed.** Another job wrote `trace.lag` first, so this one's went to `trace.2.lag`. At its end Python raised an error, and the viewer stayed at 216 of 300 steps and called the run unfinished.

**Cause.** A reader turns from a job's own stores to its trace, but looked only at the name that the job had wished for.

**Fix.** It goes through the same numbered names as the writer, until one is the run's or does not exist.

**Test.** `tests/bugs/stores/live_readers_lose_a_renamed_trace.py`, which fails without the fix, and `follower_misses_the_end_of_a_second_job.py` beside it.
