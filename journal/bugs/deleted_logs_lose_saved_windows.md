# Deleting all `*.log` below `--out` loses saved windows

**Found by** an independent test of the fixes to the stores, by a model.

**How it showed** A program ran `find out -name '*.log' -delete` after 100 of 200 steps. The 64 that had been saved became a gap, 5 times of 5, and saving stopped for the rest of the job.
With `find out -type f -delete` there was no trace at all. Release 1.4.0 loses them too.

**Cause** A job's store [puts its files back](emptied_folder_loses_saved_windows.md) only if the working folder itself has gone. If only a file has, each write fails, though the store still holds its bytes.

**Fix** It puts back any file that has lost its name, unless its own folder alone was removed.

**Test** `tests/bugs/launch/deleted_logs_lose_saved_windows.py`.
