# After a set-up with 240 large stretches, the largest wait had no name

**Found by** an independent test of the MPI library.

**How it showed** 8 s in the main loop's `MPI_Allreduce` were `other waits`.

**Cause** All meters had been given. They cannot be taken back, since rows in the ring and kept rows refer to them.

**Fix** A dozen more are kept for calls without their sites, so that wait is `MPI_Allreduce`. Like the last of the others, one takes 0.4 s
within some 8 s. Later work shares a meter, which samples divide. A call that has its meter costs what it did.

**Test** `tests/bugs/function_names/late_wait_of_a_large_program_has_no_name.py`, which failed before.
