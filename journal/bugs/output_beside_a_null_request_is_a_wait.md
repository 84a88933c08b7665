# Output beside a null request is a wait

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** Rank 0 wrote one checkpoint with `MPI_File_iwrite_at`, and gave `MPI_Waitall` that request and an
unused `MPI_REQUEST_NULL`. All of the output was saved as a wait, so nobody worked while the other rank waited.

**Cause** `FileRequests` (`bindings/mpi/file_requests.cc`) learns the null handle only when a file's request has been
completed. Until then `are_all_of` takes it for a message.

**Fix** The null handle is known from the start, for each of the three families of binary interfaces.

**Test** `tests/bugs/polls/output_beside_a_null_request_is_a_wait.py`.
