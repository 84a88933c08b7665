# Under `laggard run`, the gap that a lost host leaves names every rank of the job as missing

**Found by.** An independent test of a record of clients against the promises, by a model.

**How it showed.** One of three busy hosts is lost, and the others go on for 200 steps and finish. Their rows are all
kept on disk. Yet the last gap's `missing_ranks` are ranks 0-5, where only 4-5 lack rows, so `windows`, `report` and the
viewer cannot tell which host caused it. Trigger: a busy host is lost over one block before the job's end.

**Cause.** Once its root had given up on a host, salvage gave the leaves no further rows, so later blocks lacked all
ranks.

**Fix.** That of [salvage_drops_whole_steps_after_a_lost_host](salvage_drops_whole_steps_after_a_lost_host.md).

**Test.** `tests/bugs/salvage/lost_hosts_gap_names_every_rank.py`.
