# SIGTERM to the roles saves nothing of a run that awaits its first step

**Found by** an independent test of the core, by a model.

**How it showed** A program marked no steps. After 10 s all agents and aggregators, started by hand, got SIGTERM while
the ranks still ran. With no other fault they exited with 0, and `close` ended the run after 0 steps, with no gap and no
warning.

**Cause** A flush is counted in whole steps (`Leaving::flush_all_steps`, `src/agent/leaving.cc`). There are none, so no
role asks for one, and the root neither turns to ticks nor takes up the standby. [The agents seal
nothing](stopping_agent_seals_nothing_of_stepless_ranks.md) either.

**Fix** A run that has a standby turns to ticks once an aggregator and an agent are both stopping, and the roles then ask for those. Either alone may be a mere restart, which must not cost the run its steps.

**Test** `tests/bugs/ends/sigterm_saves_nothing_of_a_stepless_run.py`.
