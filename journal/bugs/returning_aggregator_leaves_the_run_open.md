# A deadline that passes after the last rank frees rows, or leaves the run open

**Found by** an independent check of a record of clients against the promises, by a model.

**How it showed** With `--deadline-seconds`, one host was away over the job's end. If another host's ranks had ended a little earlier, `close --out` had a gap even after the first came back.
If an aggregator restarted during the wait, the run never ended.

**Cause** Two waits ran at once: the deadline from the host's silence, and the same time from the last rank's end. Only the second keeps the given-up rows. When the first passed first, its gap
freed the ended ranks' segments. Nobody was then in touch to show that the job was over, which looks like an outage.

**Fix** Once all ranks that are heard have ended, only the second wait counts. So that gap can be marked up to one deadline later than before.

An independent test of that fix, by a model, found that the run still never ended if the root failed during the wait. A new root supposed that running ranks had been heard until just before,
so older ends said nothing to it. Heartbeats now say when a running rank was last heard, once the job seems over.

At first a successor believed that only for 8 s, and a second one not at all, so the same test found runs that still stayed open. An aggregator now keeps the last word until a root hears a running rank.
One that has restarted since, and heard no root, still lacks it. We tried to show that by restarting a run's only aggregator, but that run ended.

**Test** `ends/returning_aggregator_leaves_the_run_open`, `ends/new_root_never_gives_up_on_a_lost_host`, `ends/late_new_root_never_gives_up_on_a_lost_host` and `salvage/deadline_after_the_last_rank_frees_rows`.
