# One long value among the unsaved ones halved the rings in an outage

**Found by** an independent test of [the first fix](one_long_step_halves_rings.md).

**How it showed** An outage of two thirds of a ring made a gap.

**Cause** While a ring held one value over 4.29 s, its agent counted all of its rows as wide.

**Fix** It then goes by the mean size of the rows in the ring, which is exact by the time that it fills.

**Test** `ticks/long_step_in_an_outage_halves_rings`, which fails before the fix.
