# A run that was started by hand stays open once its last hosts are lost

**Found by** mending [outage_beside_finished_ranks_ends_the_run](outage_beside_finished_ranks_ends_the_run.md).

**How it showed** The whole steps are saved, but the run has no end and its aggregators stay, until `laggard close`.

**Cause** Hosts that are lost look just like hosts that are cut off. Only `laggard run` knows that the application has ended.

**Still open** An end cannot be taken back. To save one at the deadline lost 267 of 350 steps of a job that was still running.

**Test** `ends/run_stays_open_after_its_last_hosts`, which
checks that the run stays open, and that `close` ends it with all that was saved.
