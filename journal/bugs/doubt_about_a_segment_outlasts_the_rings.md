# An aggregator that starts 3 s late costs steps, though the rings last 10 s, if a host was given back meanwhile

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** An aggregator that starts 3 s late costs steps, though the rings last 10 s, if a host was given back
meanwhile. Trigger: a host is given back before any aggregator has run. Release 1.4 does not have it.

**Cause.** KeepingAggregator holds back a segment without an identity for kTimeForOwnRanks, however full the rings are.

**Fix.** One that began together with a ring that is heard, and had not ended by then, is no earlier attempt's and is taken at once.

**Test.** `tests/bugs/salvage/doubt_about_a_segment_outlasts_the_rings.py`.
