# With MPI calls at many depths of the stack, all ranks got the host's mix of functions

**Found by** an independent test of the MPI library.

**How it showed** Rank 0 had 2.0 ± 0.7 s in a function that it never calls, and the report blamed the balanced one.

**Cause** Each stack pointer is a site, so one stretch had dozens of meters. Each had too few samples to differ from the host's
pool.

**Fix** The agent treats all meters of one stretch as the first of them, in the log of visits, the samples and the rows. All
depths of a recursion are one stretch.

**Test** `tests/bugs/function_names/arrays_on_the_stack_blame_wrong_function.py`, which failed before.
