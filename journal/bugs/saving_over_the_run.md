# Where the recorded times exceed the clock's, the report saved several times the run

**Found by** An independent test of the report and the viewer.

**How it showed** Overlapping GPU streams gave "11.2 s (274%)" beside "imbalance cost 0 ns".

**Cause** The account was cut to the clock, and savings came from the values.

**Fix** If the regions hold a tenth more than the clock, the run is explained in recorded time. The account and the savings are then scaled
to the clock, and a note says so. A clock that shows no time at all is ignored, where shares were "nan%".

**Test** `tests/bugs/report/saving_over_the_run.py`, and `Answers.RegionsThatOverlapAreScaledToTheClock`.
