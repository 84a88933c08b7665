# One record without a sound copy made `status` say that nothing could be saved

**Found by.** An independent test of the operator's tools.

**How it showed.** After a restore, the only copy of one ended run had a bad bit. Two stores stayed `recovering` without a reason, and `status` exited 1
while jobs saved.

**Cause.** Stores recover run by run, but reported only whether they had recovered all.

**Fix.** A store names the run and record that it waits for. If only such runs are left, it counts as one that can save. It stays `recovering`, since
a peer or a disk with that record may yet come, and only the operator can give a saved run up.

**Test.** `tests/bugs/stores/one_uncopyable_record_keeps_stores_recovering.py`.
