# Independent output was booked as waiting if it was nonblocking

**Found by** a second independent test of the MPI library.

**How it showed** Rank 0 held the other up with `MPI_File_iwrite_at` and `MPI_Wait`, and the report found nothing.

**Cause** `MPI_Wait` was a wait whatever its request was.

**Fix** The library notes the requests of the six nonblocking calls of independent I/O. A wait or test for those alone is work.
One that also covers a message is still a wait, since its time cannot be divided. While such I/O is under way, a wait looks at
each of its requests.

**Test** `tests/bugs/polls/nonblocking_output_is_a_wait.py`.
