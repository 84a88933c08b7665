# A backup of running stores lost a block that was saved before it began

**Found by.** An independent test of the operator's tools.

**How it showed.** The log was copied before the state, as `rsync` does, and a block was saved in between. `close` on the three copies, or
stores restored from them, had 8 of the 16 steps that were saved before.

**Cause.** [An earlier fix](live_backup_commits_a_lost_vote.md) takes the last record of such a log for a vote that may have been lost.

**Fix.** A vote that is lost gets written over. So the state now says from which offset on no byte of the log was written twice, and a record
beyond that, with a mark past it, is final. That two copies agree would be no proof: they may have voted in different epochs. That left
out a record at or before a change of root, so the state also lists the last 16 records that were written over other bytes. Only folders that
release 1.2 wrote still give one block less, with the warning: they hold nothing that tells such a record from a lost vote.

**Test.** `tests/bugs/stores/live_backup_drops_its_last_saved_block.py`, and `EarlyLog` in `src/store/run_files_test.cc`.
