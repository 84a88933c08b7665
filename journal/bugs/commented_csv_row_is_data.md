# A CSV row that is commented out is counted as data

**Found by.** An independent test of values, from input to reader.

**How it showed.** With the region or the host in the first column, `#solve,0,1,0.5` gave a region `#solve`.

**Cause.** A row was a comment only if its step and rank were no numbers.

**Fix.** Such a row is refused by its line. A region's name may still begin with `#`, unless the rest is another
region's name.

**Test.** `tests/bugs/import/commented_out_csv_row_is_counted.py`, from a second test that found it, and
`Csv.FlawsAndAmbiguitiesAreNamed`.
