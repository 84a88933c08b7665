# `MPI_Finalize` ended the trace while an MPI session went on

**Found by** An independent test of the libraries.

**How it showed** Only 0.45 s of 2 s were saved, unmarked.

**Cause** Sessions were not counted.

**Fix** They are, and with one open the process's exit finishes.

**Test** `mpi_finalize_ends_a_live_session.py`.
