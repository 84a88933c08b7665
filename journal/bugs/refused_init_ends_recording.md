# A `laggard_init` that was refused turned the recorder off for good

**Found by** An independent test of the libraries.

**How it showed** A second call with right arguments gave `LAGGARD_OFF`.

**Cause** Every failure ended the recorder, though `LAGGARD_INVALID` promises to change nothing.

**Fix** It changes nothing. The process still prints one line at most.

**Test** `refused_init_ends_recording.py`. `FailedSetUpPrintsOneLine` had required the old result.
