# Rows that were completed from kept rows had the wrong functions

**Found by** independent tests of the launcher and of the stores.

**How it showed** A function that took 3.7 s on rank 1 got 8.0 s there and 5.6 s on rank 0. In another run a rank's sleep went to
other functions from the first kept step on.

**Cause** How each process's time divided, and when, was only in the agent's memory. A later agent had the host's pooled samples,
and no count of the process's sleep.

**Fix** The agent keeps each process's history of names in a note beside its ring, for all rows that are not yet released. A
later agent takes it over as it is. Time that nobody watched is divided as before, and what its visits took beyond that stays with
the enclosing function. A new agent sends no rows before its first look, unless a ring is three quarters full.

It costs one small file for each process at each look that has news, and a long history is written more seldom.

**Test** `tests/bugs/salvage/salvage_blames_the_wrong_function.py`, `tests/bugs/salvage/kept_rows_misname_sleep.py` and
`src/paths/history_test.cc`.
