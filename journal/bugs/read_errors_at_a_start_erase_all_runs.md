# Read errors as the stores start make every run vanish, and a later job writes over it

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Three stores with an ended run were started while reads and writes of their files failed with EIO for
8 s, as when storage comes back late after a power cut. No byte was harmed. They then served, and `runs` said "No runs"
with status 0 and no word of lost disks. The next job with that `--run` was given the name, and wrote over the log on
all three. None of the 200 saved steps was left, not even in an aside file. 5 of 5. With errors for 1 s all is well.
That breaks the promise that a saved window stays readable forever.

**Cause** After `kPassingFault` (src/cli/store.cc) a store loads with `Unreadable::kIsLost`. `RunFiles::load` then
gives a run whose state and log are both unread no record and no promise, and nothing reads them again.
`LoadedRun::salvaged` reaches no peer, and an unread roster is neither blank nor restored, so the three confirm each
other's empty lists. The fix of bad_sectors_in_state_and_log_keep_store_down took away the earlier rule that a whole
disk that fails for a while loses nothing.

**Fix** The 5 s count only while some of the disk works: the roster can be read, or a new file can be written and read back.
So a disk that fails as a whole is waited for. Where only a run's files cannot be read, the store neither serves that
name nor gives it away until a peer has given it a record. If none can, `runs` says so.

**Test** `tests/bugs/stores/read_errors_at_a_start_erase_all_runs.py` and `unread_logs_lose_their_name.py`.
