# Aggregators that stand by never learn of replaced stores

**Found by** an independent test of the core, by a model.

**How it showed** All three stores were replaced in turn under a run that was started by hand, and it went on saving.
After the root was killed, neither other aggregator found a store, and nothing more was saved.

**Cause** An aggregator learns the roster only from the stores' answers to its Proposer, and one that is not the root
asks nothing and ignores what comes (`Proposer::on_message` in `src/store/proposer.cc`). The root does not put what it
has learnt in the plan. Only `laggard run` does that, through MoveWatch.

**Fix** Not mended yet.

**Test** `tests/bugs/stores/standby_aggregators_miss_replaced_stores.py`.
