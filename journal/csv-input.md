# Guessing as little as possible about a CSV file

**Problem.** People's timings come from Fortran `write` statements, pandas and spreadsheets in any
locale. A silent misreading is worse than a refusal: `1.234` may be a thousand times off, and a bare
`time` column a billion times.

**Parser.** A grammar of six lines in Boost.Spirit X3. It was libcsv at first, which neither Spack nor
conda-forge packages. The other C++ parser in Debian, fast-cpp-csv-parser, fixes the delimiter at
compile time and does not take line breaks in quoted cells.

**Decimal marks** are settled for the whole file, never cell by cell. The file is read with points,
and if that fails or meets a doubtful cell, with commas too. One cell such as `0.5` or `12,25` rules
a reading out. If both survive, the file is refused with the option that settles it. The exception
is `1.234` in a file whose commas separate cells.

**Units** follow the `.npy` rule when nothing names them, and `replay` says which it took. Whole
numbers under 1,000, or spelled `1200.0`, are refused. Whole milliseconds or microseconds that reach
1,000 still pass as nanoseconds, with only that message to show it.

**What we got wrong.** We ran 64 altered copies of each of two samples through `replay`: other
delimiters, line endings, titles, number spellings and spoilt cells. One was misread: a row whose
first cell was a spreadsheet's `#DIV/0!` was skipped as a comment, and its time became zero. A row is
now a comment only if neither its step nor its rank is a number. Four more spelled a region
differently in one row, which made a new region without a word. Names must match exactly, as they do
in the recorder, so `replay` now counts the times that have no row and names the rarest region.

**Choosing a column.** A column called `time` used to win over `duration_ms`, and `time_min` was read as
minutes, both silently. Any two candidates for the time are now refused, with the flag that chooses.
Refusing repeated rows kept out every file with a row for each call, so they are added up, unless a
column of threads or trials varies. Ranks with holes are renumbered: keeping their numbers would need
idle ranks, which lower every mean. The price is that reports name other numbers than the file does.

**Our own arrays** are float nanoseconds, while other float arrays are seconds. A mark in the header
would miss old exports and be lost by `numpy.save`, so floats that are all whole and reach 1,000 are
nanoseconds, and `replay` says so.

**A column for each timer.** This is how FDS and Meep write their totals, and we had refused it by design, telling people to reshape the file. The danger in
reading it is that every column becomes a time, so that a count of cells or a total outweighs all timers. Taking every column and printing their names
would have been a warning in place of a right answer. Asking for the timers' names every time is safe, but real files have dozens. So totals and text are left out
where the name or the cells settle it, and five kinds of doubt are refused with the column's name. A total that has an unusual name, and also holds over 1% of
untimed work, still passes as a timer; it cannot be told from a region that takes half of the time. Our first form refused every column with text. Of 43 altered copies of a sample, that
wrongly refused the one with a column of remarks, and blamed the column for five single bad cells. A column now counts as text only if it has no number, and is
taken for the regions' names only if a rank has several rows in a step.

**Steps that start again.** Five epochs of 137 steps were added up as calls, which hid every stall. Adding `epoch` to the names of trials would have mended that
one file and no other. A rule on values alone cannot work: a column that numbers calls and one that numbers epochs have the same values. The order of the
rows does tell them apart. If a rank's steps mostly rise, and fall between two rows that would be added up, the file is refused, and the message names the
column that changes least between those rows. That also catches a log that was continued from a checkpoint, which has no such column. A shuffled file with
an unusual name for its epochs is still added up, and says so.

**Columns that are no timers, again.** An independent check wrote 52 files as pandas and training scripts do, and ten were misread: `mem (MB)` made the total
1,330 times too large, and `forwardTimeMs` 1,000 times. The first remedy was a list of 40 words such as `loss` and `pid`, and a search for units all through a name. It
mended those ten, but no list holds `cfl`, `power [W]` or `solve_cycles`. We weighed three ways on:

| Way | Against it |
|---|---|
| Read a column only if its name says that it is a time | Refuses `step,rank,forward,backward,data`, the plainest file of all |
| A longer list | The next file has another word |
| Ask what a clock cannot have written, whatever the words | Refuses made-up files in which one timer has no noise and another has |

We took the last, and kept the list for what values cannot show. A measured time differs between the ranks of a step and between the steps of a rank, so a column that is a
function of either alone is doubted. Brackets, or a last word that all timers share, are where a unit stands, so an unknown word there is asked about and not read as seconds. A noisy measure
with a bare name that the list lacks, such as each rank's own `grad_norm` at that time, still passes as a timer: nothing in the file tells it from one.

The advice on a missing step or epoch named whichever column changed least, which could be a timer. It now names only one whose cell is no fraction and is shared by another rank.

**Totals in rows, and running totals.** A region called `total` doubled a file's time, and running totals made it 6.5 times too long, with a warning. Neither sign of a total is enough alone:
`total_energy` is a function, and a rank that is twice as slow as two others is their sum. So a region is dropped only if its name and its values agree, and one sign alone is a refusal with `--no-totals`.
Our first form treated `step_time` like `total`, and refused a training log in which that is the main timer beside `data_time`.
The test of the values is the same along all three axes, which also finds a step -1 that holds the run's totals.
Taking differences unasked would turn a real drift without noise into an even run, so a timer that only rises is refused too. The old warning needed all timers to rise, and so missed one column of timestamps.

**What no rule can tell.** Take a file whose columns are all timers, and call one of them `x`. Take another with the same bytes, in which `x` is some noisy measure. A reader must treat them alike, so it either refuses
every file with a bare name or reads both. Refusing was the first way in the table above. So `replay` states which columns it reads as timers, and 26 more last words that can mean either, such as `norm` and `residual`, are now refused by name.
