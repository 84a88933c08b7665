# A store with a full disk keeps a root in office that cannot save

**Found by** an independent test of the core, by a model.

**How it showed** One store's file system was filled, and the root's link to another was cut. No block was saved in 70
s, and no other aggregator took over. With the full store dead, one did.

**Cause** `Proposer::State::out_of_touch` (`src/store/proposer.cc`) asks only whether two stores answer, and a full one
does. `Root::is_fruitless` excepts a root that is appending, for however long. So it keeps its lease on two stores.

**Fix** Not mended yet.

**Test** `tests/bugs/failover/full_store_keeps_a_root_that_cannot_save.py`.
