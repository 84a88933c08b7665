# A lost host whose rank had finished takes the whole rest of the run with it, though every later row is on disk

**Found by.** An independent test of a record of clients against the promises, by a model.

**How it showed.** Rank 2 finishes after step 799, some hundred steps ahead of the others, and the trace saves that end.
Its host is lost 2.5 s later, before its agent has sealed. So its last 200 steps or so are rightly a gap. Steps 800-1599
need only ranks 0 and 1, whose rows `run` keeps in `RUN.JOB.rows`. Yet all of them become a `missing` gap, which names
the sound ranks too. The `close` that `run` prints gives the same. Trigger: one host is lost between its ranks' end and
their seal, over two blocks ahead of the rest.

**Cause.** Once its root had given up on a host, salvage saved all later blocks in one go, without giving the leaves
their rows.

**Fix.** From then on it gives the rows after each record, before the next census is delivered.

**Test.** `tests/bugs/salvage/salvage_drops_whole_steps_after_a_lost_host.py`.
