# A host that is lost with its leaf takes the whole unsaved block

**Found by** reading the [design of the copies](../only-copies.md).

**How it showed** A host and the aggregator of its tile went together after 30 steps, as they would with their rack. No step was saved, against 29 if the aggregator stays.

**Cause** Until their block is saved, rows are only in their ring and in one aggregator's memory.

**Fix** Where Slurm tells `run` the racks, a tile's heir is in another rack than its leaf, and all hosts in the leaf's rack send it their rows too. The tile goes to that heir when the leaf
fails, and stays there even beside its own ranks. To keep each leaf out of its tile's racks was not built, since a tile may cover them all.
Those hosts send each row twice. What that costs the program was not measured.

**Still open** Two hosts that are lost together for another reason, or in a rack that is not known. Every host would have to send each row twice, and three losses would do it again.

**Test** `OwnLeaf.AnyOneRackTakesOnlyItsLastSteps`. `ends/host_lost_with_its_leaf_takes_the_block` shows what is open.
