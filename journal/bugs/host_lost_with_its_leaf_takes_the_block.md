# A host that is lost with its leaf takes the whole unsaved block

**Found by** reading the [design of the copies](../only-copies.md).

**How it showed** A host and the aggregator of its tile went together after 30 steps, as they would with their rack. No step was saved, against 29 if the aggregator stays.

**Cause** Until their block is saved, rows are only in their ring and in one aggregator's memory.

**Fix** Where Slurm tells `run` the racks, a tile's heir is in another rack than its leaf, and all hosts in the leaf's rack send it their rows too. The tile goes to that heir when the leaf
fails, and stays there even beside its own ranks. To keep each leaf out of its tile's racks was not built, since a tile may cover them all.
Those hosts send each row twice. What that costs the program was not measured.

In a run of one tile, which is up to 1,024 ranks, all hosts send their rows to the heir, whatever their racks. A second message on each beat should about double the 1.1 ms a second
that [an agent of 128 ranks takes](../rows-on-each-beat.md), and the heir then takes as much as the leaf. A run on one host pays nothing.
That alone failed on real processes: a root that is started again at once wins the election, and took its tile back with no rows. It now leaves the tile to the heir.

**Still open** Larger runs, where the racks are not known. They had lost about 1% to [an exchange on each beat](lost_host_in_a_rest.md), so a second one would break that promise.
And the rows still go if no third host has them: the lost host had the heir, or there is no heir.

**Why that breaks no promise** The rows that go were never saved, and their steps are whole windows that are marked as a gap, which is what is promised under failure. It takes two failures within
3.5 s, after which the holder has sealed its copy. The open script has only one aggregator, so the only other place for a copy is the stores. To sync every row there on each beat would write the raw 450 GB that the tree exists to avoid.
A second aggregator on a third host mends that case, and `run` starts one by itself.

**Test** `OwnLeaf.AnyOneRackTakesOnlyItsLastSteps`, `HostLostWithItsLeaf.TakesOnlyItsLastStepsOfARunOfOneTile` and `ends/host_lost_with_its_leaf_leaves_a_copy`.
`HostLostWithItsLeaf.IsExpectedToTakeTheBlockOfALargerRun` and `ends/host_lost_with_its_leaf_takes_the_block` show what is open.
