# After a longjmp out of an MPI call, deeper calls went untimed

**Found by** a reading of the code, and then shown by an independent test of the recorder and its MPI library.

**How it showed** 1.8 s of waits became work, after an error handler had jumped back to `main`.

**Cause** A call counted as nested while the old return address was still on the stack, where a large unwritten array kept it.

**Fix** The C library's jumps are [rebound like its sleeps](sleep_elsewhere_turns_work_into_waits.md), and end the call that the
thread is in. The look at the stack stays for jumps that are not the C library's.

**Test** `tests/bugs/polls/longjmp_turns_waits_into_work.py`.
