# Heir loses the election and the block

**Found by** an independent test of the core, by a model.

**How it showed** In a run that was started by hand, the loss of the root's host takes the whole unsaved block with it whenever the election is won by another aggregator than the tile's heir. The heir has all the rows, and is never given the tile.

**Cause** The root gave a tile to its heir only if it knew which ranks share each aggregator's host, which only `run` tells it.

**Fix** Without that knowledge, the tile of a failed aggregator always goes to its heir. No tile leaves a working aggregator during a failover.

**Test** `failover/heir_loses_the_election_and_the_block`; `OnlyCopies.AreSavedInSteps`.
