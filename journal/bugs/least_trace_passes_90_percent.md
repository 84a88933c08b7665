# A run of the planned length can take more than 90% of a tiny budget

**Found by** comparing the manual with its promises.

**How it showed** One step of noise takes up to all of a budget that is a little over its coarsest form's size.

**Cause** Every saved window keeps its 2% and its ten slowest, so a block has a least size.

**Still open** The 90% could then be kept only by a gap, with the budget unspent. The pace now keeps the last block's room
within the 90%, so it takes a block that fits in no form, or one that SIGTERM closes, to pass that.

**Test** `budget/least_trace_passes_90_percent`, which is expected to fail.
