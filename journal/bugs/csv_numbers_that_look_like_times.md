# Some numbers in a CSV file were read as a region's time

**Found by** 52 files written as pandas and training scripts write them, and by reading the rules that those led to.

**How it showed** A file with a row for each region and one more called `total` gave twice the time. Running totals gave 6.5 times, with a warning.

**Cause** Totals were looked for only among columns, and times that only rise may be a real drift. A noisy measure in a column with a bare name, such as each rank's `grad_norm`, has [no mark at all](../csv-input.md).

**Fix** `csv_totals.cc` looks for sums along regions, steps and ranks, and for timers that only rise. Each doubt is a refusal that names the column. A noisy measure under an unknown bare name cannot be told from a timer by any rule, so `replay` names the columns that it reads.

**Test** `Csv.RowsOfTotalsAreNotReadAsTimes` and `Csv.RunningTotalsAreRefusedUntilTheUserSaysWhatTheyAre`.
