# An aggregator of another job with the same name and secret puts a run's clock forward for good, by its calendar's error

**Found by.** An independent test of salvage, by a model.

**How it showed.** Trigger: a second job has its own stores, a calendar that is an hour ahead, and the address of this
run's absent second aggregator. This run's own aggregator pauses for 5 s, so the agent asks that one.

**Cause.** Agents and aggregators heard the clock of any message that came under their run's name.

**Fix.** The same test as for [its plan](namesakes_plan_frees_unsaved_rows.md) comes before the clock is heard.

**Test.** `tests/bugs/failover/namesake_moves_the_runs_clock.py`.
