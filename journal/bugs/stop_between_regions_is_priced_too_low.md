# A stop between two regions is priced too low

**Found by** reading [an earlier fix](stop_between_regions_saves_nothing.md).

**How it showed** One rank of six was stopped for 4.00 s, and all others waited. The saving is the single figure of 3.33 s.

**Cause** It is the mean rank's waiting, and the stopped rank has none.

**Fix** It is open, and nothing was tried. The longest wait could be the price.

**Test** `tests/bugs/report/stop_between_regions_is_priced_too_low.py`, which is expected to fail.
