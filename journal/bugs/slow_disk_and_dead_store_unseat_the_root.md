# A slow disk and a dead store unseat each root

**Found by** an independent test of the fixes to the core, by a model.

**How it showed** One store was dead, and each sync of another took 5 s. Two roots left office within 40 s, and neither
logged a saved block. Release 1.4.0 keeps its root and saves two.

**Cause** By reading: `Proposer::is_stuck` (`src/store/proposer.cc`) allows a record 8 s while any store is silent,
though `kLongestSync` allows one sync 30 s.

**Fix** A store's status says whether its writes fail. Only then does a root give way after 8 s. Otherwise it waits 60
s, so a disk that hangs beside a broken link holds up saving for that long.

**Test** `tests/bugs/stores/slow_disk_and_dead_store_unseat_the_root.py`.
