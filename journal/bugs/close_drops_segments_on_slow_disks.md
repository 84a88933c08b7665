# `close` ends a run for good without the rows that its hosts sealed on the stores, if fetching them stalls for 2 s

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It exits with 0 and warns of nothing, and the trace has no gap and no mark. A second `close`, on the
stores or from their folders, no longer looks at the segments, though all three stores still hold them. Trigger: the
aggregator is killed, the ranks finish and their hosts are given back. Each store's first read of a segment then takes 3
s, as on a busy shared file system.

**Cause.** fetch_segments passed over a store that was silent for 2 s, and `close` took that for a run without segments.

**Fix.** It asks the next holder after 2 s but goes on listening to the first, waits 30 s, and returns what it could not
fetch. `close` then leaves the run open. See [unread is not absent](../unread-is-not-absent.md).

**Test.** `tests/bugs/salvage/close_drops_segments_on_slow_disks.py`.
