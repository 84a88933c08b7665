# A Python program died under `run` if one of its modules was linked with another MPI

**Found by** An independent test of the libraries.

**How it showed** `MPI_Init` started Open MPI while `MPI_Comm_rank` went to MPICH, and the program ended with status 1.

**Cause** The loader bound both modules to the wrappers, and these called the first MPI that was loaded.

**Fix** One rule now mends each reference of an object that comes by `dlopen`: find what the loader would have given it
without this library, and put a wrapper there only if that is what the wrapper calls. This replaces the special case for
serial stand-ins. The wrappers serve the first MPI that is loaded, or the second if that is the first to be started. A
third is left untimed.

Choosing by the return address of `MPI_Init` was rejected, since a module may end in a jump to it.

**Test** `unused_second_mpi_kills_program.py`, and `test_modules_keep_their_own_mpis_and_the_one_that_runs_is_traced`,
in both orders and with lazy binding.
