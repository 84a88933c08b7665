# The first long tick after a gap lacked seconds of a rank's time, unmarked

**Found by** an independent test of the core.

**How it showed** A saved tick had 13.5 s for one rank and nothing for another, though both worked throughout.

**Cause** The longer ticks began where the gap ended, inside one of that rank's long pieces. A piece counts where it begins.

**Fix** The gap lasts until a multiple of the new length, where every piece ends. That makes it longer by less than one such tick.

**Test** `ticks/first_tick_after_a_gap_is_partial`, which mostly fails before the fix; `ScheduleChooserTest.LongerTicksAfterAGapBeginWhereEveryPieceDoes`.
