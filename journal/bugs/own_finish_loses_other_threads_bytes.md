# A program's own finish loses its other threads' bytes

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A program with its own regions, no steps and a communication thread called `laggard_finish` before
`MPI_Finalize`. Its `bytes sent` were an exact 0 for a true 200,000, with no mark.

**Cause** `start_timing` (`bindings/mpi/session.cc`) sets `laggard_before_finish` only if the library owns the recorder.
Otherwise it books the bytes in `MPI_Finalize`, when recording is over.

**Fix** While bytes are counted, the hook is set in any program. It closes the books only where the library owns the recorder.

**Test** `tests/bugs/counts/own_finish_loses_other_threads_bytes.py`.
