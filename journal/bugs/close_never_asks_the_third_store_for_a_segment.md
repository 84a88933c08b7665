# `close` ends a run for good without any of its sealed rows, though a serving store has sound copies of them all

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It exits with 0 and warns of nothing, and the trace has no gap and no mark. Trigger: the aggregator
is killed. Store 2 cannot write while the hosts are given back, so stores 0 and 1 take their rows. One bit of store 0's
copy then flips, and store 1 is the last to answer `close`.

**Cause.** fetch_segments asked only those of the first two stores to answer that had listed the segment.

**Fix.** It waits up to 2 s for the third list, and asks every store for a segment that it lacks. So a paused store
costs `close` 2 s.

**Test.** `tests/bugs/salvage/close_never_asks_the_third_store_for_a_segment.py`.
