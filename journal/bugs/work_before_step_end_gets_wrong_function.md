# A function that ran at the end of some steps vanished, and another got its time

**Found by** an independent test of the recorder and its MPI library.

**How it showed** `diagnostics` got 0.00 of 4.00 s, and the report blamed `dynamics`.

**Cause** A step's end booked the stretch so far to the meter that had followed the same call last time. Its samples went to the
true meter.

**Fix** The recorder tells the MPI library before it ends a step, whoever asked for that. The step's end is then a site like a
call, and ends the stretch in its own meter. Rows are also held until any stretch that began in them has ended, not only one of
250 ms.

**Test** `tests/bugs/function_names/work_before_step_end_gets_wrong_function.py`.
