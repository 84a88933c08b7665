# Kept rows could not be saved if one host's agent had never heard from the tree

**Found by** an independent test of the fixes to the tree.

**How it showed** No step of 100 was saved, by `run` or by `close --rows`.

**Cause** Two fixes met. A ring that was never told the run's clock [waited 30 s for it](restarted_clock_shifts_ticks.md),
unless the run was told to end. Completion no longer tells it that, and gives up after 25 s.

**Fix** Rings of ended processes tell the clock if nobody else has in 2.5 s, which also puts that host's ticks in their place.
If none knows it, the wait is 15 s.

**Test** `salvage/kept_rows_wait_for_a_clock`, and `salvage/kept_ring_without_a_base_is_shifted`, in which a run of 5 s
had read as one of 41 s.
