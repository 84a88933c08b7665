# A new root ends a live run in an outage, for a finish that came long before

**Found by** an independent test of the core, by a model.

**How it showed** A rank finished 12 s before the root's host was cut off past the deadline. The run was ended after 5
of its 100 steps, and the other 95 were neither saved nor marked. [An earlier
fix](outage_beside_finished_ranks_ends_the_run.md) covers only finishes that are saved already.

**Cause** `Root::Root` (`src/tree/root/root.cc`) takes only the ledger's departed ranks for earlier endings. A new root
has heard no running rank, so `Patience::date_of_ending` dates every other ending to now, and gave_up_on_last_rows
holds. It is the same for a rank that finished ahead of the others.

**Fix** It supposes that running ranks were heard until 5 s before its election. A death has no date in the pace, and still counts as new.

**Test** `tests/bugs/failover/new_root_ends_a_live_run_for_an_old_finish.py`.
