# Kept rows give work to the routine that calls MPI

**Found by** an independent test of the clients, by a model.

**How it showed** The agent hung for good before a program's second loop. All 8 s of `advect` in that loop were saved as work of
`halo`, which only calls `MPI_Barrier` and is not around `advect`.

**Cause** `prepare_path_file` clears the stack copies that nobody has unwound. Such a site then has a single frame, which is taken
for the function around the whole stretch. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/function_names/kept_rows_give_work_to_the_caller_of_mpi.py`.
