# Over budget, `diff --steps 100-` called a faster run slower

**Found by** An independent test of the day's fixes to the answers.

**How it showed** "+69%" for 15% faster, by where the range starts.

**Cause** The range was widened by the other run's windows only once, so the two began apart, and unlike steps decided.

**Fix** It is widened until it cuts no window of either run.

**Test** `tests/bugs/diff/diff_open_range_flips_verdict.py`.
