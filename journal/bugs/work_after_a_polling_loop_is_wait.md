# Computing after a loop of polls and naps was booked as waiting, if a step ended first

**Found by** an independent test of the recorder and its MPI library.

**How it showed** 4.0 s of work became 0.04 s, and the other rank was blamed.

**Cause** Until a stretch ends, the ring holds it in the meter that followed the same call last time. After a poll that was the
meter of naps, and a step's end made the guess final.

**Fix** [Naps are now timed where they happen](sleep_elsewhere_turns_work_into_waits.md), so the meter that stands in is always
one of work. And [a step's end ends the stretch](work_before_step_end_gets_wrong_function.md).

**Test** `tests/bugs/polls/work_after_a_polling_loop_is_wait.py`, also with `LONG=1`.
