# Independent output was waiting if `MPI_Request_get_status` polled it

**Found by** an independent test of the MPI library.

**How it showed** 1.5 s of a rank's output were all waiting.

**Cause** The calls that ask for a status were not among those whose requests are [checked against the
files'](nonblocking_output_is_a_wait.md).

**Fix** They are, and one list now says which calls take requests, for that check and for loops of polls.

**Test** `tests/bugs/polls/status_of_nonblocking_output_is_a_wait.py`.
