# `dlsym` found wrappers of calls that the program's MPI lacks, or of no MPI at all

**Found by** An independent test of the libraries.

**How it showed** A program that asked for `MPI_Allreduce_c` was ended with status 127. One without MPI found
`MPI_Init`, and crashed in the null `MPI_Comm_rank` (`dlsym_finds_absent_mpi`).

**Cause** The preloaded library exported every call of MPI 4.1 in every process.

**Fix** It marks a wrapper as local in its own table of symbols while no loaded MPI has that call, so the loader and
`dlsym` pass over it. When an MPI is loaded later, its calls are shown and the new objects are bound to them.
Interposing `dlsym` was rejected, since `RTLD_NEXT` depends on the caller.

One difference is left: `dlsym(RTLD_DEFAULT, ...)` finds the wrappers of an MPI that another module has loaded
privately. The loader does not tell whether a library will be global until it has been set up. Weak references do get
the truth there.

**Test** `dlsym_for_a_newer_call_ends_program.py` and `dlsym_finds_absent_mpi.py`.
`test_dlsym_finds_just_the_calls_that_it_finds_without_us` compares every name. It replaces a test that required the
wrapper to be found.
