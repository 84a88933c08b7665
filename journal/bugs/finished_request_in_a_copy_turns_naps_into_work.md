# A loop of polls and naps was work again, if its requests were copied or its polls lay apart

**Found by** an independent test of the MPI library.

**How it showed** Of 2.0 s of waiting the trace had 0.02 s, and the report said "Load balance is 1.00". mpi4py lost 80% or more
with a `Status`, or a NumPy call between two tests.

**Cause** [The earlier fix](finished_request_turns_naps_into_work.md) told requests apart by where they lie, which
`MPI_Request_get_status` does not say and a copy hides. And the loop went on only if the next poll came within a microsecond.

**Fix** A single request is known by its handle, read before the call. That adds a load and a test to `MPI_Test`. The next poll
may come as late as a timed wait may, after 300 µs. An array is known by its first 16 handles, and by its place too if it has more.

**Test** `tests/bugs/polls/finished_request_in_a_copy_turns_naps_into_work.py`.
