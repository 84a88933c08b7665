# A folder copied during a change of root committed a vote that was never chosen

**Found by** an independent test of the stores and the operator's tools.

**How it showed** The restored store stayed `recovering` for good.

**Cause** If the log was shorter than its mark, the last intact record was taken for final.

**Fix** A record counts as final only if the next one has been begun. The same is done if the log is long enough but its
records do not lead to the mark. A cut log may so give one record less, which its peers have.

**Test** `tests/bugs/stores/live_backup_commits_a_lost_vote.py`.
