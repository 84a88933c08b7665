# With `--times running`, a timer that has three rows in a step gets three times its time

**Found by** an independent test of the readers, by a model.

**How it showed** A program prints its running total after each of three calls of 10 ms in a step. `replay` refuses the file and advises `--times running`. With that flag, each step has 90 ms for 30.

**Cause** `CsvSource` adds up the rows of calls before `remove_totals` takes their differences. This comes from reading the code.

**Fix** It is still open.

**Test** `tests/bugs/import/running_totals_of_calls_are_multiplied.py`.
