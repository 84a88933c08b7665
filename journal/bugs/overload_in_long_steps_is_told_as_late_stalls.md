# In ticks, a rank that is 20% overloaded in every step of a second is told as stalls, at half their cost

**Found by** an independent test of the readers, by a model.

**How it showed** Eight ranks take 15 steps of 1 s that they do not mark, and rank 2 takes 1.2 s in each. `report` says "Stalls: rank 2 lost at least 78.1 ms at a time in solve, in 14 ticks from 0:10.648 to 0:18.008. Fixing it would save 1.18 s (6.5%) to 1.45 s (8.1%). Next, look for input and output, garbage collection or a daemon". The load is there from the start, and costs 3 s.

**Cause** All ranks fill the ticks alike until a step's end, so the lag shows as a few scattered ticks. Those that the search for stalls took were priced by what stood above their own low band.

**Fix** Ticks in which nobody waits lie inside a step, so the stretches of waiting count the steps. If one rank lags about that often, in a region that all run, its stalls become one overload that is priced by its total. The blocks' counts of calls did not serve, since a program's own regions have none. It is done for one rank only.

**Test** `tests/bugs/report/overload_in_long_steps_is_told_as_late_stalls.py`.
