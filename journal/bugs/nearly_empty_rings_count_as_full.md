# Nearly empty rings count as full if a step enters few of many regions

**Found by** an independent test of the core, by a model.

**How it showed** With 400 regions of which a step enters 3, an agent was paused for 1,600 steps. 320 to 384 of them
became a `missing` gap, though all were in the rings.

**Cause** `ProcessRing::capacity_rows` (`src/recorder/process_ring.cc`) takes each row to have a value for every named
region, while `RingWriter::append` stores only those that were entered. `Patience::overdue_end` goes by that figure, and
not by the bytes that are in use.

**Fix** Full rings are [no longer a reason](../full-rings.md) to give rows up.

**Test** `tests/bugs/failover/nearly_empty_rings_count_as_full.py`.
