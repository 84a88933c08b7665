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
