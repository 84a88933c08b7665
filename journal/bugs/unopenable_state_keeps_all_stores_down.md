# One state file that cannot be opened keeps all three stores from serving

**Found by** an independent test of the operator's tools, by a model.

**How it showed** An ended run's state file had another owner on one store. At a restart of all three that store exited,
and the other two stayed `recovering`.

**Cause** `sync_runs` in src/store/run_files.cc opens every file whatever `StoreOptions::unreadable_state` says, and the
store exits on any error but those that `fail_to` in src/format/file.cc calls a `DiskFault`.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/unopenable_state_keeps_all_stores_down.py`, which is expected to fail.
