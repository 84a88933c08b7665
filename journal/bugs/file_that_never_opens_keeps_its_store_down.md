# One run's file that never opens keeps its store from starting

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** If opening a file always gave EIO, the store kept trying until someone removed it.

**Cause** `sync_runs` passed over only [files that it may not open](unopenable_state_keeps_all_stores_down.md).

**Fix** After 5 s it treats this one alike. A file that opens and fails to sync is still tried again, since a full disk
would otherwise need a restart for every run.

**Test** `Log.AStoreServesOtherRunsBesideAFileThatNeverOpens` in the simulation.
