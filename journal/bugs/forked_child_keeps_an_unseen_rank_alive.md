# A forked child keeps a killed rank alive, where the tracer cannot see it

**Found by** reading [an earlier fix](unseen_ranks_outlive_their_kill.md).

**How it showed** A rank in another container was killed after 5 s, while its forked worker lived on. The trace has 15.1 s of work, and dates the death then.

**Cause** The child inherits the ring's mapping, which holds the lock by which the agent knows that the rank lives.

**Fix** It is open, and nothing was tried. `MADV_DONTFORK` could keep the mapping from children.

**Test** `tests/bugs/salvage/forked_child_keeps_an_unseen_rank_alive.py`, which is expected to fail.
