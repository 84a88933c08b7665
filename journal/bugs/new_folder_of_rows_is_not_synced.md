# An agent's new folder of rows is not synced

**Found by** an independent test of the core, by a model.

**How it showed** An agent got SIGTERM while no store ran. It created its folder of rows, synced the file and the
folder, and exited with 0. It never synced the folder's parent, 5 times of 5 by strace. No loss was seen: that takes a
power cut on a file system that does not order such changes.

**Cause** `keeper_for` (`src/cli/agent.cc`) only calls `create_directories`, and so does `src/salvage/seal_host.cc`. A
store syncs the parent of its new folder.

**Fix** An agent and a supervisor sync the parent of each folder that they make for rows.

**Test** `tests/bugs/salvage/new_folder_of_rows_is_not_synced.py`.
