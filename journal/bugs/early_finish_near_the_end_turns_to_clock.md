# An early finish just after a long step still turned the run to the clock

**Found by** an independent test of [the first fix](early_finish_turns_to_clock.md).

**How it showed** A checkpoint of 8 s and the six quick steps after it were saved as ticks.

**Cause** The root heard of the finish only after those steps, so it had none to measure.

**Fix** It also remembers the leader's shortest usual step, which it has seen during the long one.

**Test** `ends/early_finish_near_the_end_turns_to_clock`, which fails before the fix.
