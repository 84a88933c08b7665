# One unreadable sector of a state file kept all stores down

**Found by** an independent test of the stores and the operator's tools.

**How it showed** The store could not start, so its peers could not join.

**Cause** A failed read of one slot was passed on, though the other was sound.

**Fix** A slot that fails three reads counts as damaged, and is written again. If neither slot can be had the store
still waits, since a file system that fails for a while must not make three stores forget their last record.

**Test** `tests/bugs/stores/bad_sector_keeps_cluster_down.py`.
