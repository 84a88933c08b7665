# A replayed export was taken for the samples of an earlier release

**Found by** An independent test of the readers.

**How it showed** A CSV file with `other work` and an `MPI_` region got an error of all of a rank's work in each region, and `diff` doubted each change.

**Cause** [That guess](earlier_samples_called_exact.md) goes by the names and by the lack of a mark that replayed rows never have.

**Fix** It is made only of traces with a clock. No release sampled a replay.

**Test** `tests/bugs/import/replayed_own_regions_are_called_sampled.py`, which fails without the fix.
