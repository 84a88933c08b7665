# A rank's stop inside a region hid its own untimed work

**Found by** A test of the fix for [any stop](one_stop_hides_untimed_work.md).

**How it showed** A quarter of the run was in no finding, and the waiting for it was communication.

**Cause** Any long stop of the rank was taken to explain its time outside the regions.

**Fix** A stop that a region holds is not.

**Test** `tests/bugs/report/own_stop_hides_untimed_work.py`, which failed before.
