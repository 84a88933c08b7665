# `close --rows` ends a run for good without a host's last rows, if its agent was once restarted in an outage

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** That agent sealed its running rank into `--rows`. The steps were saved long ago, but the file stays.
At the job's end the aggregator is dead and the host's last rows have not come yet. `close` says that it has the rows of
both ranks, and a second `close` takes no more. Trigger: an agent is restarted with SIGTERM while its host is cut off.
Release 1.4 does not have it.

**Cause.** covers_all_lives() counts any copy of a rank, even one of a running process that ends before the log does.

**Fix.** If an agent sealed any given rank while it ran, the stores take its whole steps, the run stays open there, and the file is marked.

**Test.** `tests/bugs/salvage/stale_segment_passes_for_a_hosts_last_rows.py`.
