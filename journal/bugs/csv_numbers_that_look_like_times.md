# Some numbers in a CSV file are still read as a region's time

**Found by** 52 files written as pandas and training scripts write them, and by reading the rules that those led to.

**How it showed** A file with a row for each region and one more called `total` gave twice the time. Running totals gave 6.5 times, with a warning.

**Cause** Totals are looked for only among columns, and times that only rise may be a real drift. A noisy measure in a column with a bare name, such as each rank's `grad_norm`, has [no mark at all](../csv-input.md).

**Still open** Remove the rows of totals, take differences of running totals, and name a wide file's timers with `--timer-columns`.

**Test** None.
