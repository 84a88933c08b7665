# An own region of under a microsecond between polls lost its time

**Found by** an independent test of the new booking.

**How it showed** A work region of 1.3 s had 0.18 s.

**Cause** [An earlier fix](spin_through_a_region_is_work.md) let any begin and end pass unbooked for a microsecond after an empty
poll.

**Fix** The begin of any region but the poll's own ends that.

**Test** `tests/bugs/polls/short_own_regions_between_polls_vanish.py`.
