# Work in `MPI_Finalize`'s callbacks was missing, with no gap

**Found by** An independent test of the libraries.

**How it showed** A run of 5 s, with 3 s of output there on one rank, was told as 2 s in which no process stood out.

**Cause** The recording finished at the call. But `MPI_Finalize` first runs the callbacks of `MPI_COMM_SELF`'s
attributes, where libraries flush their output.

**Fix** The library sets an attribute of its own there at the start, which MPI deletes last, and finishes in its
callback. MPI calls in the others are timed. Finishing after the call was rejected, since MPI's own tidying up would be
work. Behind another profiling tool it still finishes at the call, or that tool's report would be the program's work.

**Test** `work_in_finalize_callbacks_is_dropped.py`, on both MPIs, which failed before.
