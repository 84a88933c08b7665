# A rank that stayed in an open region after its last step was saved as zero in ticks

**Found by** an independent test of the core.

**How it showed** 4 s of its 7 s were missing, with no gap, and its finish was dated 4 s early.

**Cause** The fix of [drained_host_is_waited_for](drained_host_is_waited_for.md) listed it as departed with its last step, so
the leaf for the ticks did not wait for its rows.

**Fix** Its agent says if 0.1 s or more were booked after its last row. It then departs only with the next step, like a rank
that died.

**Test** `ticks/last_open_region_lost_in_ticks`; `TickTest.TimeInAnOpenRegionAfterTheLastStepIsATail`.

## The script failed once more

If the agent looks during the burst, before the ring is full, the first of those steps are saved as steps. The two ranks then depart there, and their 4 s are a tail.
Release 1.4.0 does the same if the burst comes in two parts. The script is about ticks, so it now holds that agent still during the burst.
