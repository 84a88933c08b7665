# Backups that were copied back into the stores' own folders were restored without a mark

**Found by** an independent test of the operator's tools.

**How it showed** `tar -x` put all three backups over the folders. 120 saved steps became 8, with no warning.

**Cause** A store knew a copy by the birth time of `runs`, which stayed.

**Fix** It also takes its folder for a copy if the roster or a state file was made, or changed, after the last write to any of them. Only a
write is the store's own doing. That covers `tar`, `rsync -a` and `cp -a`, but no copy in place that keeps no times. Cost: a `chown` or `chmod` of two folders
whose stores then start together brings a needless warning for open runs.

**Test** `tests/bugs/stores/backups_copied_back_in_place_are_unmarked.py`, and `test_a_backup_that_is_written_over_its_folder_marks_open_runs` in `tests/test_stores.py`.
