# Giving up a lost host's last steps drops later steps of the others

**Found by** an independent test of the core, by a model.

**How it showed** A host was lost just after its rank had finished with step 259. Steps 320-383 also became a `missing`
gap, which named the sound ranks, whose rows were on the stores. With 100 regions and a live agent, 34 such steps did.

**Cause** `Patience::overdue_end` (`src/tree/root/patience.cc`) gives one end for all ranks, and `BlockClock::due_block`
orders each block up to there at once, with `give_up_on_late_rows`. `Aggregator::settle` takes the next census as soon
as a block is settled, and only then does `KeepingAggregator::tend` give the leaf that block's rows. Agents that are in
touch lose steps in the same way, if their rows have 100 regions.

**Fix** Unless a running rank is silent, it waits up to 3.5 s after each block for ended ranks that are in touch. The block in which the lost rank ends is still ordered at once.

**Test** `tests/bugs/ends/giving_up_on_one_host_drops_the_others_rows.py`.
