# A file from kept rows alone had the wrong date, and said too much about its first gap

**Found by.** An independent test of the mended stores and salvage, as a lead.

**How it showed.** `info` printed "11.9 s, 16:05:28 to 16:05:29". The gap before the kept rows said that stores "had"
those steps, though some may have been gaps there.

**Cause.** The trace's times were right. `info` began at the end of the first saved step, in any trace that opens with
a gap. A ring notes how far it is freed, and not whether those steps became windows or gaps.

**Fix.** `info` begins at the run's start. The gap now says that stores had taken the steps, which is true of both.
Its reason cannot be more exact without them, and closing again with the stores' folders gives each gap its own.

**Test.** `tests/bugs/salvage/file_from_rows_alone.py`, which failed before.
