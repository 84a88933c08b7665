# One silent host makes all ranks unheard

**Found by** An independent test of ticks, by a model.

**How it showed** When one host of an unmodified program cannot be heard from the start, `run` names every rank of the
job as unheard.

**Cause** The warning printed the ranks with the fewest rows as the silent ones, and no rank had rows yet.

**Fix** The tree's progress lists the silent ranks themselves.

**Test** `launch/one_silent_host_makes_all_ranks_unheard`, which fails without the fix.
