# A store with a full disk keeps a root in office that cannot save

**Found by** an independent test of the core, by a model.

**How it showed** One store's file system was filled, and the root's link to another was cut. No block was saved in 70
s, and no other aggregator took over. With the full store dead, one did.

**Cause** `Proposer::State::out_of_touch` (`src/store/proposer.cc`) asks only whether two stores answer, and a full one
does. `Root::is_fruitless` excepts a root that is appending, for however long. So it keeps its lease on two stores.

**Fix** A root steps down if its record has got no further on any store for 8 s, while one store does not answer it (`Proposer::is_stuck`). That is
[60 s unless a store says that its writes fail](slow_disk_and_dead_store_unseat_the_root.md), so a hung disk counts too. The others get the first turn, as after any root that is cut off.

**Test** `tests/bugs/failover/full_store_keeps_a_root_that_cannot_save.py`; `Root.GivesWayIfOneOfTheTwoStoresThatItReachesCannotWrite`.
