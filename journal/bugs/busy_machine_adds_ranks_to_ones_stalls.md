# In ticks, a busy machine added other ranks to one rank's stalls

**Found by** `stalls_of_one_rank_blamed_on_all.py`, which failed once on a loaded machine.

**How it showed** One rank of four lagged five times, and the report named it with one to three others. Of 48 runs at a load of 155, 16 did so.

**Cause** The search for stalls of several ranks that pass on comes before that for one rank's. It named every rank that had any stretch, and a busy machine gives others a few.

**Fix** It gives way if one rank explains the run's delays by itself, and has over half of those stretches' loss. All 48 then name that rank alone.

**Test** `tests/bugs/report/busy_machine_adds_ranks_to_ones_stalls.py`, on a kept trace.
