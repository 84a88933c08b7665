# A stopping agent seals nothing of a rank without steps, and exits with 0

**Found by** an independent test of the core, by a model.

**How it showed** A program marked no steps, and its run had yet to turn to ticks. The aggregator was down when a host
was given back whose rank still ran. Its agent sealed nothing and exited with 0, and the whole run became a `missing`
gap.

**Cause** `Leaving::flush_all_steps` (`src/agent/leaving.cc`) counts what a running rank owes in whole steps of the
present schedule. That is none, so `Sealing::tend` leaves the rank out. The same holds for the time in one long tick.

**Fix** A stopping agent also seals a running rank that has time in no step, unless ticks already cut it:
`has_time_without_rows`. An aggregator keeps such a segment until a step after its last is settled.
`salvage/close_saves_nothing_of_stepless_ranks` shows the same through `close`. It costs such an agent 5 s to leave,
where it took 2. The tick in progress at the signal is still no row, like a step in progress.

**Test** `tests/bugs/salvage/stopping_agent_seals_nothing_of_stepless_ranks.py`.
