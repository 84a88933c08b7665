# A store never started if neither slot of one state file could be read

**Found by.** What [an earlier fix](bad_sector_keeps_cluster_down.md) left.

**How it showed.** With a bad sector in each slot of an old run's state, or of the roster, that store kept retrying.
No other store could then restart, and `close` refused the folders.

**Cause.** A failed read may pass, and to write over the state then would turn a sound disk into a damaged one. So it
was retried for ever.

**Fix.** After 5 s the file counts as lost, like one whose checksums fail: the mark is worked out from the log, the
peers supply the rest, and the write mends the sectors. A log that cannot be read either still keeps the store
waiting, so a whole disk that fails for a while loses nothing. `close` takes such a folder's records, but not its
word.

**Test.** `tests/bugs/stores/unreadable_state_keeps_store_down.py`, which failed before.
