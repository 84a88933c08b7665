# While two stores are full, `status` says that a step waits for ranks that recorded it hundreds of steps ago

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Trigger: two stores' disks fill, and the ranks go on for some hundred steps and finish.

**Cause.** `status` named every rank whose next row had not come, though leaves take none past two unsaved blocks.

**Fix.** It names ranks only if the leaves would take their next row, or if some are silent.

**Test.** `tests/bugs/stores/status_blames_ranks_for_full_stores.py`.
