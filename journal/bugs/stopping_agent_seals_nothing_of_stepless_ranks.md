# A stopping agent seals nothing of a rank without steps, and exits with 0

**Found by** an independent test of the core, by a model.

**How it showed** A program marked no steps, and its run had yet to turn to ticks. The aggregator was down when a host
was given back whose rank still ran. Its agent sealed nothing and exited with 0, and the whole run became a `missing`
gap.

**Cause** `Leaving::flush_all_steps` (`src/agent/leaving.cc`) counts what a running rank owes in whole steps of the
present schedule. That is none, so `Sealing::tend` leaves the rank out. The same holds for the time in one long tick.

**Fix** Not mended yet.

**Test** `tests/bugs/salvage/stopping_agent_seals_nothing_of_stepless_ranks.py`.
