# Restarted root adds a small calendar step

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** A run of 20 s is saved as one of 30 s, if the calendar is set forward by 10 s and the first root later restarts. All other roles are sound, and know the run's clock all along.

**Cause** Aggregator::restore_clock takes any lag of the run's clock behind its calendar of under 15 s for a late message, and starts the clock again from the calendar. All hosts jump to the later reading.

**Fix** It does so only while no ring has been told.

**Test** `ticks/restarted_root_adds_a_small_calendar_step`.
