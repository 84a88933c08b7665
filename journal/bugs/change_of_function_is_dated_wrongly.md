# A change of function is dated wrongly

**Found by** an independent test of the clients, by a model.

**How it showed** An unmodified program changed the function before one MPI call every 100 steps. Findings blamed functions for
steps in which they never ran, such as 172-299 for 200-299, or 192-389. In some runs the load was said to move, or rank 0 to be
overloaded, though it had a third of rank 1's work in every step.

**Cause** Each rank's division of a stretch follows its few samples, so it changes seconds from the truth, and not when its peers'
does. `may_be_misplaced` weighs only an excess against the sampling error, and the dates pass for exact. This comes from reading
the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/function_names/change_of_function_is_dated_wrongly.py`.
