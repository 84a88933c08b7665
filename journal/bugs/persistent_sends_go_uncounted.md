# Persistent sends go uncounted

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** Under Open MPI, 100 starts of a persistent buffered send counted as one.

**Cause** `MPI_Start` replaces the handle of a request that MPI still owns, and the handle was looked up after the call.

**Fix** The sends are looked up before the call, and each that has a new handle afterwards is entered under it. The table is twice as large, since a Fortran send takes two entries under Open MPI.

**Test** `tests/bugs/counts/persistent_sends_go_uncounted.py`.
