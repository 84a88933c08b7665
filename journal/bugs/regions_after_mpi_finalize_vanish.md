# Kokkos regions after `MPI_Finalize` were missing, with no gap

**Found by** An independent test of the libraries.

**How it showed** 2 s of a run of 2.6 s were lost.

**Cause** The MPI library finished the recorder that it had started, though others used it.

**Fix** If the Kokkos library is loaded, or the program ends its own steps, it only stops timing, and the exit finishes.
Time in `MPI_Finalize` outside all regions goes nowhere.

**Test** `regions_after_mpi_finalize_vanish.py`.
