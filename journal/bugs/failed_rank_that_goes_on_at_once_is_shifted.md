# A rank whose case fails, and that goes on at once, is saved in the wrong cases

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** Its second and third cases were saved in the traces of the first and second, unmarked.

**Cause** Its second case runs beside the others' first, under one name.

**Fix** At that moment it looks like a rank with arguments of its own, and the launch cannot wait, since that may run for
hours. The next turn shows the shift: the others go on to that rank's command, and it to a third. So hosts now tell which
ranks have which command. The mixed trace is renamed to `T.lag.mixed`, since it is the only copy of its rows, and `run` says why.
Later turns go by their commands, so the third case is whole. A first version kept only the next turn apart; in the simulation,
a host's third turn then filled a place in the second.

**What is left** The second case has no step, since that rank's rows went into the first. If the rank shares a host, or the job has over 32 hosts,
the later cases have none either. Cases with one command leave no evidence, nor do two ranks: `model $((rank + turn))` looks the same.
A job in which most ranks really do take over one rank's command loses its traces' names.

**Test** `launch/failed_rank_that_goes_on_at_once_is_shifted`, and `LeavesNoTraceWithARankThatIsATurnAhead` and
`TracesEachTurnOfRanksWithCommandsOfTheirOwn` in the simulation. `launch/rank_that_is_a_turn_ahead_costs_the_next_case` is expected to fail.
