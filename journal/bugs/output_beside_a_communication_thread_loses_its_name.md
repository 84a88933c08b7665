# Output beside a communication thread loses time to the function that waits for that thread

**Found by** checking the fix of [another bug](waiting_threads_function_gets_the_work.md).

**How it showed** 3.0 s in `write_output` were saved as 1.3 ± 1.1 s, and the rest as `main (off the processor)`. Work and waiting were right.

**Cause** By reading: `MPI on other threads` is taken from all of a row's sleeps in proportion, not from the one during which the other thread waited.

**Still open** No fix was built. Looks at the sleeping thread would have to note whether another waits in MPI just then.

**Test** `tests/bugs/clients/output_beside_a_communication_thread_loses_its_name.py`, which is expected to fail.
