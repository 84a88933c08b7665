# `report` and `diff` gave part of a folded region's time as all of it

**Found by** Looking for [the same mistake](folded_region_reads_as_exact_zero.md) in other readers.

**How it showed** Past 256 regions, one that some blocks had folded had too little time, with no mark.

**Cause** The tables added up the blocks that named it.

**Fix** The report marks it "(in part)" and `diff` with `?`, which a change within the error of the samples also gets.

**Test** `tests/bugs/readers/folded_regions_unmarked_in_answers.py`, and `Diff.AChangeWithinTheErrorOfTheSamplesIsMarked`.
