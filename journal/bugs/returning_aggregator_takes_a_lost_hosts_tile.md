# A returning aggregator takes a lost host's tile

**Found by** an independent check of a record of clients against the promises, by a model.

**How it shows** An aggregator was taken back 3.4 s after a host was lost, and 40 s of a standby became a gap. With plain steps, none of 15 s was saved, 5 times of 5, against 14.4 s if it stayed away.
Release 1.4 does the same.

**Cause** The tile moves back, and the leaf that had the only copy drops it. `keeps_rows_of_silent` forbids that move, but a host counts as silent only 3.5 s after its loss.

**Fix** [No copy is dropped](../no-copy-is-dropped.md): the former leaf keeps its rows, and seals them once the root misses their host. `keeps_rows_of_silent` is gone.

**Test** `ends/returning_aggregator_takes_a_lost_hosts_tile`, and `HeldCopies.OutlastTheMoveOfTheirTile`.
