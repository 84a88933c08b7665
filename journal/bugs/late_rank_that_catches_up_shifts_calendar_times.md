# A late rank without ticks shifted the steps' calendar times

**Found by** an independent test with handles.

**How it showed** One of two ranks started 8 s late and caught up. Every later step was dated 7.6 s late.

**Cause** The first step's length takes in the wait for a late rank, which the root knows from where the rings opened on the run's clock. A ring without ticks
never said so. The step then seemed short, and the run's start was dated from its end.

**Fix** Every ring says where it opened.

**Test** `ends/late_rank_that_catches_up_shifts_calendar_times`.
