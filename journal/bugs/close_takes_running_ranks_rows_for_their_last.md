# After a plain `close`, `close --rows` can no longer add a host's last rows, if its rank was once sealed as it ran

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** The aggregator is dead. One agent is restarted, and seals its running rank on the stores. At the
job's end its host is cut off, so the last rows go to `--rows`. The first `close` ends the run as `interrupted` where it
used to be `closed`. Trigger: the agent is restarted with SIGTERM. Release 1.4 does not have it.

**Cause.** Closer takes the copy of a running process for all of its rows, and salvage writes an end that is final.

**Fix.** The stores get only the whole steps of such segments, and then an end of `close`, after which a file can still have later rows.

**Test.** `tests/bugs/salvage/close_takes_running_ranks_rows_for_their_last.py`.
