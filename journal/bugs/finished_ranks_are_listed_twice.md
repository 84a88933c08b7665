# In a small budget, finished ranks were listed twice, and readers subtracted them twice

**Found by** an independent check of the promises under load.

**How it showed** With no fault, `report` gave a load balance of 37, or died.

**Cause** A list of departed ranks that had been too long for the ledger later fitted, as its ranges merged. The root took those
ranks for unlisted.

**Fix** Readers take a rank's first departure only. The ledger counts the listed ranks that it has no room for, so the root lists none again
when they fit. Only if another rank has meanwhile ended within a gap can it not tell them apart, and release 1.2 reads that trace wrongly.

**Test** `ends/finished_ranks_are_listed_twice`; `BlockJob.ListsNoRankAgainWhenTheLedgerHasRoomForItAtLast`. Every seed of the simulation
requires that no rank is listed twice.
