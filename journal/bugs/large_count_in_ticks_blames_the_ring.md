# Large count in ticks blames the ring

**Found by** An independent check of a record of clients against the promises, by a model.

**How it showed** A count of 10^14 a step made up to half of the ticks `ring_full` gaps, with the ring nearly empty.

**Cause** A row with a value past the limit was left out, like one without room.

**Fix** It is a gap with the reason `over_limit`. The times of that tick are still lost, as the manual says: a row cannot yet mark one value as unknown.

To keep them, the agent could send the limit in place of the sum, and the census drop that count from the block, as the budget does. That was not built.

**Test** `counts/large_count_in_ticks_blames_the_ring`. `counts/large_count_costs_a_tick_its_times` shows what is open.
