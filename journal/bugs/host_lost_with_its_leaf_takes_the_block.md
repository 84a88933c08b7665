# A host that is lost with its leaf takes the whole unsaved block

**Found by** reading the [design of the copies](../only-copies.md).

**How it showed** A host and the aggregator of its tile went together after 30 steps, as they would with their rack. No step was saved, against 29 if the aggregator stays.

**Cause** Until their block is saved, rows are only in their ring and in one aggregator's memory.

**Fix** None yet. Where racks are known, a tile's leaf could lie in another.

**Test** `ends/host_lost_with_its_leaf_takes_the_block`.
