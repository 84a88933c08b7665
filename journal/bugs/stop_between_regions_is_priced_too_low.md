# A stop between two regions is priced too low

**Found by** reading [an earlier fix](stop_between_regions_saves_nothing.md).

**How it showed** One rank of six was stopped for 4.00 s, and all others waited. The saving is the single figure of 3.33 s.

**Cause** It is the mean rank's waiting, and the stopped rank has none.

**Fix** That waiting is divided by the share of the ranks that were not stopped, up to the stop's length.

**Test** `tests/bugs/report/stop_between_regions_is_priced_too_low.py`, which failed before.
