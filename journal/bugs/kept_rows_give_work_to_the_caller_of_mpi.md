# Kept rows gave work to the routine that calls MPI

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** After an agent hung, kept rows had 8 s of `advect` in `halo`, which does no work.

**Cause** A site whose stack nobody had unwound had one frame, which was taken for the function around the whole stretch.

**Fix** Once the process is gone, a stretch from or to such a site is `other work`, unless that frame is `main`. Kept rows must hold nothing of a stack, so the callers cannot be had.

**Test** `tests/bugs/function_names/kept_rows_give_work_to_the_caller_of_mpi.py`.
