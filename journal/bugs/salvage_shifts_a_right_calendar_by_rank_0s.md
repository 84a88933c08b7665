# Salvage shifts a right calendar by rank 0s

**Found by** an independent test of salvage, by a model.

**How it showed** Salvage puts a host with a right calendar 5 s out of step, because rank 0's calendar is wrong. Live aggregators place it rightly.

**Cause** Salvage took the distance from the calendar to the run's clock from the lowest placed rank alone.

**Fix** It takes the median of the hosts that learnt the clock. Of two in the middle it takes the one nearer to the calendar that started the clock, which live aggregators believe.

**Test** `salvage/salvage_shifts_a_right_calendar_by_rank_0s`.
