# In ticks, `diff` called a run that was 15% slower the same

**Found by** An independent test of the clients.

**How it showed** It allowed 20% for noise between runs that repeat within 1%.

**Cause** Noise was judged from 16 equal numbers of ticks. Ticks double as a run goes on, so those parts had other lengths and phases in the two runs.

**Fix** It compares the work in 16 equal spans of each run's time.

**Test** `tests/bugs/diff/diff_in_ticks_calls_15_percent_the_same.py`, which failed before.
