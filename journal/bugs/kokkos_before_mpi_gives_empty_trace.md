# With `--kokkos`, starting Kokkos before MPI lost steps, waits and work

**Found by** An independent test of the libraries.

**How it showed** The trace had no regions and no steps.

**Cause** The MPI library took the Kokkos library's calls of the recorder for the program's, and stood back.

**Fix** It tells that library from the program, so the order no longer matters.

**Test** `kokkos_before_mpi_gives_empty_trace.py`.
