# A true --expected-steps starved a run in ticks

**Found by** an independent test of long runs.

**How it showed** A program with steps of 0.2 ms lost its detail with the budget unspent.

**Cause** The plan advanced by the trace's steps, and a tick holds hundreds of the program's.

**Fix** From the first tick on, the ledger counts the program's steps, and the plan goes by those. Until there is one, the run counts
as of unknown length. At first it went by the greater of the two counts, and a further test (`ticks_outrun_expected_steps`) showed that
ticks which are shorter than steps then spend the budget early. It costs up
to 7 bytes a record in such runs.

**Test** `budget/expected_steps_starves_ticks`, `budget/ticks_outrun_expected_steps`; `Pace.CountsTheProgramsStepsInTicks`.
