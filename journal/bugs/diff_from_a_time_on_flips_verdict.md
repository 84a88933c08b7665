# Over budget, `diff --steps 7s-` calls a faster run slower

**Found by.** An independent test of the readers.

**How it showed.** A run that was 5% faster was "slower (+89%)".

**Cause.** Two ranges from one time to the end counted as the same job, though one began with a wide window that
reached far back.

**Fix.** They do only if their first windows begin within 0.5% of the time that is left. Otherwise the verdict follows
an average step.

**Test.** `tests/bugs/diff/diff_from_a_time_on_flips_verdict.py`, which fails without the fix.
