# Stores that start before their disks are mounted let a later job write over a saved run

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Three stores were started before their disks had appeared at the paths of `--data`, so they made
empty folders and served as a new cluster. The disks then appeared, for which the script uses a rename. `runs` went on
saying "No runs" with no problem. The next job with an old run's name wrote over that log on all three, and none of its
200 saved steps was left. 5 of 5. That breaks the promise that a saved window stays readable forever, also after all
stores lose power. A restart of the stores before that job loses nothing.

**Cause** `Folder` (src/store/disk.cc) opens each file by its path, and never checks that this is still the folder that
it locked. `RunFiles::save` writes record 0 over a log that the store never loaded. Setting such a log aside would also
save the data in read_errors_at_a_start_erase_all_runs.

**Fix** Before each change, a long-lived store checks that its path still leads to the folder that it opened. If not, the
write fails, and `runs` says to restart the store. To reopen the folder unasked would hide whatever had been saved in the
covered one. It costs two calls of `stat` for each write.

**Test** `tests/bugs/stores/late_mount_lets_a_job_write_over_a_run.py`.
