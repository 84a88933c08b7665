# A removed lock file stops saving

**Found by** an independent test of the fixes to the stores, by a model.

**How it showed** The empty file `lock` was removed from three running stores' folders, as a cleaner of old or empty files would. They saved none of a run's 100 steps, 5 times of 5, and `runs` said to restart them.
Release 1.4.0 saves all.

**Cause** `Folder::require_own_folder` knows its folder by the lock file, and takes that file's absence for [a disk that was mounted there](late_mount_lets_a_job_write_over_a_run.md).

**Fix** A store compares the folder itself, and no longer its lock file, with what its path leads to.

**Test** `tests/bugs/stores/removed_lock_file_stops_saving.py`.
