# With `--times running`, a timer that has three rows in a step gets three times its time

**Found by** an independent test of the readers, by a model.

**How it showed** A program prints its running total after each of three calls of 10 ms in a step. `replay` refuses the file and advises `--times running`. With that flag, each step has 90 ms for 30.

**Cause** `CsvSource` adds up the rows of calls before `remove_totals` takes their differences. This comes from reading the code.

**Fix** The file is refused, with the two lines. The rows could be readings of one timer, or a total for each block, and over few steps the numbers do not tell which.

**Test** `tests/bugs/import/running_totals_of_calls_are_multiplied.py`.
