# One failed `stat` ends a starting store

**Found by** an independent test of the operator's tools, by a model.

**How it showed** At a restart of all three, one `stat` of one log failed with EIO. That store exited at once, and the
other two stayed `recovering`.

**Cause** `Folder::size` and `Folder::list` in src/store/disk.cc throw Error, and src/cli/store.cc retries only a
`DiskFault`.

**Fix** `stat` and the listing of a folder report errors through `fail_to`, like every other call, so EIO is tried
again.

**Test** `tests/bugs/stores/one_failed_stat_ends_a_starting_store.py`.
