# A rank that finished early after its output turned the others' last steps into ticks

**Found by** an independent test of the core.

**How it showed** The last 36 of 120 steps were saved as ticks, long after that rank had gone. So was any later call of over 6 s.

**Cause** Its agent went on saying that it had made calls for long without a step.

**Fix** It stops once that rank's rows are all settled. If the run ends within the same block, those steps still become ticks, which loses no time.

**Test** `ends/finished_ranks_tail_turns_the_end_to_ticks`.
