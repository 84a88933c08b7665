# An enclosing timer is counted twice

**Found by** Reading the fix for [subtotals](subtotal_column_is_counted_twice.md).

**How it shows** `dynamics` encloses two other timers and has a tenth more. The run is read as nearly twice as long.

**Cause** A subtotal is found only if it is within 1% of the sum of its parts.

**Fix** Open.

**Test** `tests/bugs/import/enclosing_timer_is_counted_twice.py`.
