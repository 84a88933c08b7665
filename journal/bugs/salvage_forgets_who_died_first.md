# A trace that `run` completes from kept rows does not say who died first, though the agents saw the deaths 4 s apart

**Found by.** An independent test of a record of clients against the promises, by a model.

**How it showed.** The stores are stopped. Rank 0 then dies, and ranks 1-3 die 4 s later. Their agents are up throughout
and time each death. Yet `info` and `report` have one death of all four, "between" the first and some 20 s later.
Trigger: the stores cannot save at the job's end, as when `WORK` hangs.

**Cause.** The latest time of a death was only in the agent's memory, so the reader that sealed the ring dated it from
its own first look.

**Fix.** The ring keeps that time, as `dead_ns`.

**Test.** `tests/bugs/salvage/salvage_forgets_who_died_first.py`.
