# Large count in ticks blames the ring

**Found by** An independent check of a record of clients against the promises, by a model.

**How it showed** A count of 10^14 a step made up to half of the ticks `ring_full` gaps, with the ring nearly empty.

**Cause** A row with a value past the limit was left out, like one without room.

**Fix** The agent sends one more than the limit in place of the sum. If that is a time, the leaf makes a gap with the reason `over_limit`. If it is a count, the row stays, and the
census drops that count from the block, as the budget does. The block's other ticks lose that count too, since a block has a count in all windows or in none.

The first fix only gave the gap its true reason. The second nearly saved a wrong value: the naming of functions masked each value with the limit, which made zero of the new mark.

Steps that a ring merges are one piece, which the recorder dropped if any value was past the limit. It now stops such a count at one more than the limit, and keeps the piece.
`counts/large_count_in_merged_steps_costs_their_times` shows that.

**Test** `counts/large_count_in_ticks_blames_the_ring`, `counts/large_count_costs_a_tick_its_times`, `TileBufferTest.ASumPastTheLimitCostsOnlyItsCountButATimeItsStep`
and `Translator.PassesOnThatACountIsPastItsLimit`.
