# After the stores were replaced, a root's death stops a hand-started run for good

**Found by** an independent test of the operator's tools, and another of the core, each by a model.

**How it showed** The three stores were replaced in turn under the run, and the cluster file was brought up to date.
When the root was killed, the other aggregator saved nothing and logged nothing. The agents' segments reached no store
either. Two replacements were enough when the third store was down. A job of `laggard run` came through three
replacements and the same kill.

**Cause** An idle Proposer (src/store/proposer.cc) learns no address, and the plan carries none. Sealing and
`KeepingAggregator` each have a Directory of their own, which learns only from answers about segments.

**Fix** The root puts each replacement that the stores tell it of into the plan, as a move. Every aggregator and agent
already followed those, since `run` sends them. It needs no new message.

**Test** `tests/bugs/stores/standby_aggregator_misses_replaced_stores.py`.
