# A rank whose case fails, and that goes on at once, is saved in the wrong cases

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** Its second and third cases were saved in the traces of the first and second, unmarked.

**Cause** Its second case runs beside the others' first, under one name.

**Fix** At that moment it looks like a rank with arguments of its own, and the launch cannot wait, since that may run for
hours. So hosts tell which ranks have which command, and the coordinator judges at the end: the others went on to that rank's command, and
the last turn lacks ranks. Each mixed trace is renamed to `T.lag.mixed`, since it is the only copy of its rows, and `run` says why.

A first version judged by the next turn alone, and sorted later turns by their commands, which saved the third case. But
[a sound sweep](sweep_with_a_double_share_is_set_aside.md) looks the same until its end.

**What is left** The later cases have no trace. Cases with one command leave no evidence, nor do two ranks, and a job that is
stopped early leaves only a doubt.

No fix can save all later cases. Until the last case ends, the job looks like that sweep, whose traces must be saved as it runs.
The other reading needs each of its windows with one rank's rows exchanged. A saved window cannot give those: its errors are bounded by the mixed window's
maximum, and its ten slowest are of the mixed ranks. So both readings would have to be saved throughout, for each rank that could be ahead.
The last case alone could be saved, since its rows stay in the rings, if every rank with a command of its own had all its rows kept on disk.
That was not built: each sound job with such a rank would pay for it, without a bound.

**Test** `launch/failed_rank_that_goes_on_at_once_is_shifted`, and `LeavesNoTraceWithARankThatIsATurnAhead` and
`TracesEachTurnOfRanksWithCommandsOfTheirOwn` in the simulation. `launch/rank_that_is_a_turn_ahead_costs_the_next_case` is expected to fail.

**Later** No trace is renamed any more. [Each says how its ranks were joined](../origins-of-ranks.md), and which of them ran another command.
