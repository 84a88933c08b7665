# An aggregator's return dropped the rows of a host that was given back

**Found by** an independent test of the core.

**How it showed** 175 of 400 steps became a gap, though the leaf that held them never failed.

**Cause** The tile went home, and its agent was no longer there to send the rows again.

**Fix** An aggregator gets no tiles back while ended ranks have unsettled rows and the agent of some has gone. The others carry its load for that long.

**Test** `ends/returning_aggregator_drops_a_drained_hosts_rows`.
