# Kept rows became a gap if the agent that read them was held up, and were then deleted

**Found by.** An independent test of the stores, also as `close_rows_gives_up_on_its_own_agent`.

**How it showed.** The agent that `run` starts to complete a trace was paused for 15 s. The rest of the rows were a
gap, the trace passed for whole, and the rows were deleted. Under `close --rows` the gap was final on long-lived
stores.

**Cause.** The root was told to end from the start, so it gave up on any rows after 4 to 10 s without progress. The
job's own deadline, and rings that were nearly full, could do the same.

**Fix.** With every rank's rows the root is not told to end, and has no deadline. It ends by itself once all are
saved. If nothing moves for 25 s the trace is marked, and the rows stay. Full rings are a reason to give rows up only
while some process still runs. With some ranks' rows absent the root must be told, and any `missing` gap then marks
the trace as not whole.

**Test.** `tests/bugs/salvage/run_deletes_rows_that_it_did_not_save.py` and `close_rows_gives_up_on_its_own_agent.py`,
which failed before.
As found they sent SIGSTOP after a fixed time, when the agent had often finished. It now stops itself at its 30th message.
