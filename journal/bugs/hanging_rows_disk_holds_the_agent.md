# A hanging disk for `--rows` keeps a stopped agent from leaving

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** With no store and a sync that hung, the agents were still there 20 s after SIGTERM.

**Cause** `Sealing::awaits_disk` had no limit, and a process cannot end while one of its threads hangs in the kernel.

**Fix** A child process writes the file, and gets 2 s. The agent then exits with 1, and the child finishes the write
whenever the disk answers. So a disk that is only slow now gives status 1, where it gave a late 0.

**Test** `tests/bugs/salvage/hanging_rows_disk_holds_the_agent.py`.
