# An enclosing timer is counted twice

**Found by** Reading the fix for [subtotals](subtotal_column_is_counted_twice.md).

**How it shows** `dynamics` encloses two other timers and has a tenth more. The run is read as nearly twice as long.

**Cause** A subtotal is found only if it is within 1% of the sum of its parts.

**Fix** A timer is also refused by name if it is at least the sum of some others in every row, and takes up their noise. A second fit,
of the columns less their means, finds the parts. Work and its wait are steady together, like any balanced timer, so the timer must also follow their sum from step to step.
The first rule that we tried, a steady ratio, missed all 20 files whose ranks had unequal loads. The kept traces of the tests, written as 2,186 plain tables, got no new refusal.

**Left** A timer whose own time varies over half as much as its largest part, or that encloses only one other, has the numbers of a separate timer that follows the same load.

**Test** `tests/bugs/import/enclosing_timer_is_counted_twice.py`.

**Later** Columns of timers must now be listed or add up to their total, so this is left only for files with a `region` column. See [the rule](../csv-meaning-is-given.md).
