# Output is a wait if one `MPI_Waitall` covers it and a message

**Found by** reading [the fix for nonblocking output](nonblocking_output_is_a_wait.md).

**How it showed** All of a rank's 0.16 s of output were a wait.

**Cause** The wrapper sees only when the last request has completed.

**Fix** To divide the time, the wrapper would have to wait for the requests apart. That changes the calls and the errors which MPI and other tools see. So such a call is [undecided](../undecided-time.md).

**Test** `tests/bugs/polls/output_beside_a_message_is_a_wait.py`.
