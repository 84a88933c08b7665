# An excerpt of running totals had a huge first step

**Found by** An independent test of the readers, by a model.

**How it showed** A log from step 1,000 on was replayed with `--times running`. Its first step had the time of 1,000, without a word.

**Cause** The first difference was always taken from zero.

**Fix** The first step is left out, and `replay` says so, if its number shows that rows are missing before it and it has over half the time that so many steps would take. A restart whose timers begin at zero keeps it.

**Test** `Csv.RunningTotalsOfAnExcerptBeginAtItsSecondStep`.
