# An export whose empty cells became NA replays as all zeros

**Found by.** An independent test of the readers.

**How it showed.** An export with a `finished` column passed through R or pandas, and `replay` then saved zero for
every time, with status 0.

**Cause.** [The fix that added the column](exported_csv_forgets_finished_ranks.md) took any text there for the mark.

**Fix.** 1 and `true` are the mark. Zero, `false` and the usual words for a missing value are none. Anything else is
refused with its line.

**Test.** `tests/bugs/import/exported_csv_with_na_replays_as_zeros.py`, which fails without the fix, and
`Csv.OnlyAMarkMakesARankFinish`.
