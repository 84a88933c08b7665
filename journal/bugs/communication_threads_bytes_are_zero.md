# Communication threads' bytes are zero

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program without steps whose sends were all on a second thread had `bytes sent` of 0, for 10,000,000.

**Cause** Only a send or a step of the recording thread booked other threads' bytes.

**Fix** Each of its MPI calls does, and the finish. If that thread makes no MPI call and ends no step, the bytes still lie in the tick of the finish, and a death loses them. Only that thread may write to the ring, so mending that takes a second channel to the agent.

**Test** `tests/bugs/counts/communication_threads_bytes_are_zero.py`. `other_threads_bytes_come_at_the_end.py` beside it shows what is left, and is expected to fail.
