# Communication threads' bytes are zero

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program without steps whose sends were all on a second thread had `bytes sent` of 0, for 10,000,000.

**Cause** Only a send or a step of the recording thread booked other threads' bytes.

**Fix** Each of its MPI calls does, and the finish.

**Second fix** If that thread made no call, the bytes still lay in the tick of the finish, and a death lost them. Other threads now leave their bytes in the path file. Where the recording thread has not
taken any for a beat, the agent claims them for that moment, and adds them to the row that holds it. One atomic write both takes the bytes and counts the claim, so each byte counts once under any agent.
A log of each send's time would place them more finely, but it would have to last through an outage, for rows that are read again.

**Test** `tests/bugs/counts/communication_threads_bytes_are_zero.py`, `other_threads_bytes_come_at_the_end.py` beside it, and `src/paths/others_bytes_test.cc`.
