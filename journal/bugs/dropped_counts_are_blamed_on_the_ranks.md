# Dropped counts are blamed on the ranks

**Found by** an independent test of the fixes to the budget, by a model.

**How it showed** Of a run with one count, `info` says "the ranks named too many, and others were left out".

**Cause** A block that gives up its counts for the budget is marked with `more_counts`, which readers and the specification take for over 64 names.

**Fix** `info` says that some blocks had no room for all counts, which is true in both cases.

**Test** `budget/dropped_counts_are_blamed_on_the_ranks`.
