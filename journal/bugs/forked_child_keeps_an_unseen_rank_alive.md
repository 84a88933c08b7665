# A forked child keeps a killed rank alive, where the tracer cannot see it

**Found by** reading [an earlier fix](unseen_ranks_outlive_their_kill.md).

**How it showed** A rank in another container was killed after 5 s, while its forked worker lived on. The trace has 15.1 s of work, and dates the death then.

**Cause** The child inherits the ring's mapping, which holds the lock by which the agent knows that the rank lives.

**Fix** The lock has a descriptor and a mapping of its own, one page with `MADV_DONTFORK`. The ring itself must stay in
the child, since one that is made with `_Fork` or `clone` runs no handler and may still touch it. It costs four system
calls at set-up.

**Test** `tests/bugs/salvage/forked_child_keeps_an_unseen_rank_alive.py`, which failed before.
