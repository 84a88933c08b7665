# A store with a full disk serves nothing once it is upgraded

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Three stores of release 1.3 had no inode left. Restarted as 1.3 they served their ended run. Upgraded,
they said "cannot create segments", `runs` listed no run, and no reader opened it.

**Cause** `open_data_folder` in src/store/disk.cc must make the folder `segments` before the store may start.

**Fix** A store starts without that folder if the disk has no room for it, and tries again with each segment.

**Test** `tests/bugs/upgrades/upgraded_store_serves_nothing_on_a_full_disk.py`.
