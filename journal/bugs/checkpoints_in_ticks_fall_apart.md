# In ticks, one rank's regular checkpoint was five or six findings

**Found by** An independent test of the clients.

**How it showed** Each had a part of the cost, and the advice was to rebalance.

**Cause** The search for plain spells took four checkpoints one by one, and other searches took the rest in helpings.

**Fix** In ticks, a plain spell takes the rank's others of about its height with it, and is joined with what is left of that rank and region. A period
that wanders by a tick is still not told as one.

**Test** `Answers.InTicksCheckpointsAreOneFinding`, and `tests/bugs/report/checkpoints_in_ticks_fall_apart.py`.
