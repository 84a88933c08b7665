# With `--times running`, a timer that is reset at each epoch loses its first step's time unless it falls there

- **Found by** an independent test of the importer, by a model.
- **How it showed.** 8,624 ms of loading were read as 2,276 ms, without a word.
- **Cause.** A reset is seen only in a timer that falls.
- **Fix.** If any timer falls as an epoch begins, all of them were reset.
- **Test.** `tests/bugs/import/reset_total_that_does_not_fall_loses_time.py`
