# A rank that was killed in a long function had sometimes "died in main"

**Found by** `hung_rank_is_placed_in_the_wrong_function.py`, which failed in three runs of ten on a busy machine.

**How it showed** `status` had the rank in `converge`, and the trace said that it "died in main". Half a second before the death was saved as `main` too.

**Cause** The agent's last look comes up to a second after a death, and it expected samples for all of that time. Their lack passed for sleep in no known
function. If the visit's last part began at the look before, that was most of it.

**Fix** The kernel's record of the thread's end has its time, and no samples are due after that. It costs nothing, since the record was read anyway.

**Test** `tests/bugs/function_names/killed_rank_died_in_main.py` makes the look late, and failed in three runs of three before. The older script is unchanged.
