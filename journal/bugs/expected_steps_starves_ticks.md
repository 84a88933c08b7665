# A true --expected-steps starved a run in ticks

**Found by** an independent test of long runs.

**How it showed** A program with steps of 0.2 ms lost its detail with the budget unspent.

**Cause** The plan advanced by the trace's steps, and a tick holds hundreds of the program's.

**Fix** The ledger counts the program's steps where they are more than the trace's, and the plan goes by the greater. It costs up
to 7 bytes a record in such runs.

**Test** `long_runs/expected_steps_starves_ticks`; `Pace.CountsTheProgramsStepsInTicks`.
