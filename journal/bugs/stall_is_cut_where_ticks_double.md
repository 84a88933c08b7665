# A stall was listed as two where the ticks double

**Found by** An independent test of the clients.

**How it showed** In 9 of 20 runs with a stall at that moment, one tick of it was missing.

**Cause** The first of the longer ticks may be half as long, and no rank could fill the block's usual length in it.

**Fix** Each tick is measured by its own length.

**Test** `tests/bugs/report/stall_is_cut_where_ticks_double.py`, which failed before.
