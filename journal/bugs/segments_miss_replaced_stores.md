# Segments reach no store once all three have been replaced

**Found by** an independent test of the core, by a model.

**How it showed** After three replacements in turn, an agent's segment reached no store, while the root went on saving.
Once that host had gone and the root was restarted, 592 of 1,000 steps were saved.

**Cause** Sealing (`src/agent/sealing.cc`) and KeepingAggregator (`src/salvage/keeping_aggregator.cc`) each have a
Directory of their own, which learns only from answers about segments. Even the root, whose Proposer saves on the new
stores, offers the segment to the old addresses.

**Fix** That of [the standby aggregator](standby_aggregator_misses_replaced_stores.md): the plan has the new addresses.

**Test** `tests/bugs/stores/segments_miss_replaced_stores.py`.
