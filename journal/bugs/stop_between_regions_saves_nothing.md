# A stop between two regions was priced at nothing

**Found by** An independent test of the fixes.

**How it showed** Rank 1 was "stopped for 4.00 s in solve", which "would save 367 us". The waiting for it was communication.

**Cause** A stop was priced as a share of the rank's recorded time, which held none of it.

**Fix** If the rank's regions lack most of the stop, that time counts as far as the others waited, and no region is named. The figure is the mean rank's
waiting, so among few ranks it is somewhat low.

**Test** `tests/bugs/report/stop_between_regions_saves_nothing.py`, which failed before.
