# A follower that had read past the stores' backups waited for ever after their restore

**Found by** an independent test of the operator's tools.

**How it showed** All three stores were restored, and the run was closed. `windows --follow` said nothing and never ended.

**Cause** A reader took a log that was shorter than what it had seen, even an ended one, for no news.

**Fix** It fails, and says why, unless what the stores hold can follow what it has seen. A reader that first looks again when the new log has grown
past that place still says only that no store has the next record.

**Test** `tests/bugs/readers/follower_outlives_a_restore.py`.
