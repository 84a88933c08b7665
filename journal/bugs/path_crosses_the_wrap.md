# The page joins a front's path across its wrap

**Found by.** An independent test of the report and the viewer.

**How it showed.** The line went back over 72% of the picture, across ranks that the front was not on.

**Cause.** Every moment was joined to the one before.

**Fix.** The line is broken where the shorter way between two moments leads past the last rank.

**Test.** `tests/bugs/report/path_crosses_the_wrap.py`.
