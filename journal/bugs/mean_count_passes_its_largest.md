# Mean count passes its largest

**Found by** An independent test of the readers, by a model.

**How it showed** A count's mean was 566,343 beside a largest of 316,600.

**Cause** Its sum was divided by the mean number of ranks that ran in the window.

**Fix** Counts use `ranks_in_mean`, as times do.

**Test** `tests/bugs/counts/mean_count_passes_its_largest.py`.
