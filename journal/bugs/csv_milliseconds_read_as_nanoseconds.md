# Whole milliseconds without a unit are read as nanoseconds

**Found by.** Reading the journal of CSV input.

**How it showed.** 1200 ms became 1200 ns, with only a message.

**Cause.** Whole numbers were taken for nanoseconds once one reached 1,000.

**Fix.** Whole numbers without a unit are refused, with the flag that gives it. Times with fractions are still
seconds, and `replay` says so: that is what timers print, and refusing them would turn away most files that work
today, among them a user's own example, which has a bare `duration` column. But if a step would then take over 10 s, the file is refused too: so many
milliseconds are commoner. Steps of under 10 ms, and totals without steps, still look like seconds.

**Test.** `tests/bugs/import/csv_milliseconds_read_as_nanoseconds.py`, and `Csv.SecondsAreNotAssumedOfLongSteps`.

**Later** No unit is assumed any more. See [the rule](../csv-meaning-is-given.md).
