# One state file that cannot be opened keeps all three stores from serving

**Found by** an independent test of the operator's tools, by a model.

**How it showed** An ended run's state file had another owner on one store. At a restart of all three that store exited,
and the other two stayed `recovering`.

**Cause** `sync_runs` in src/store/run_files.cc opens every file whatever `StoreOptions::unreadable_state` says, and the
store exits on any error but those that `fail_to` in src/format/file.cc calls a `DiskFault`.

**Fix** The store leaves that run's files alone, never votes for the run, names the file, and serves all other runs. Its
peers count that as its lost disk. One whose own folder is empty or old waits for those files, since they may have the
only copy of a record. Replacing the file was rejected: a wrong owner is likely to hit all three stores alike, and would
then destroy sound states. A store also keeps trying to start after ESTALE or EROFS, and neither counts as damage. A
file that gives EIO for good when it is opened, rather than read, [was mended later](file_that_never_opens_keeps_its_store_down.md).
`DeniedFiles` in the simulation has the cases of safety.

**Test** `tests/bugs/stores/unopenable_state_keeps_all_stores_down.py`.
