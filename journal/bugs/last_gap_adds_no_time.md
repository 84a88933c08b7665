# A run that ends in a gap is told as shorter than it was

**Found by** `test_setting_the_calendar_changes_no_duration`, which failed once in CI when the tracer stalled for over 0.4 s.

**How it showed** The ring overflowed until the program's end, and `info` gave a run of 0.6 s as one of less.

**Cause** A gap got its time only from the saved step after it.

**Fix** The ledger of the record that ends the run has the time of the last that was known of any rank, and `info` uses that after a last gap. The analysis still goes by the last
saved step, from which it measures a hang. A run that is still open, or that `close` ends without rows, has no such time.
Ten scripts had taken `elapsed_ns` for the time that was saved. They now ask the windows, or a gap would have let them pass.

**Test** `Outage.ThatLeavesALastGapDoesNotShortenTheRun`. The simulation checks in each run that the length is not too great.
