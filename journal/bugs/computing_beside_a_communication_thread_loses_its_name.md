# Beside a communication thread, computing was saved as sleep

**Found by** an independent test of the MPI library.

**How it showed** 2.5 s in `reduce` were saved as 0.7 ± 1.0 s, and the rest as sleep of the function that waits for the thread.

**Cause** and **Fix** are those of [output beside such a thread](output_beside_a_communication_thread_loses_its_name.md).

**Test** `tests/bugs/threads/computing_beside_a_communication_thread_loses_its_name.py`.
