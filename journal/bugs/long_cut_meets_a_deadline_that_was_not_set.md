# A cut of over 900 s meets a deadline that nobody set

**Found by** an independent test of the core, by a model.

**How it showed** Both hosts with ranks and leaves were cut off for 940 s, at one step a second. After 900 s the 39
steps before the cut became a `missing` gap, though the rings had them. A cut of one host cost nothing.

**Cause** `Patience::past_deadline_end` (`src/tree/root/patience.cc`) waits for the rings only if `progress.may_drop()`.
A new leaf that has heard no agent says false (`TileRanks::may_drop_`), so the root takes the ranks for ones that wait
for room.

**Fix** The root remembers that rings may drop rows.

**Test** `tests/bugs/failover/long_cut_meets_a_deadline_that_was_not_set.py`.
