# A patient program waited for ever for a tracer that was killed

**Found by** reading the fix for [a tracer that had ended](patient_handles_wait_for_an_ended_tracer.md).

**How it showed** After SIGKILL for all of the tracer's processes, a loop around `laggard_recorder_has_room` never ended.

**Cause** Only a tracer that ends in good order marks the rings.

**Fix** While a patient handle's ring is full, that call looks once a second at the lock which the host's supervisor holds. After 60 looks in a row without a holder it says yes,
until a supervisor is back. A shorter wait could cost rows while Slurm starts the tracer again. Agents that were started by hand have no supervisor and may come back at any time, so a caller waits for those.

**Test** `tests/bugs/in_process/patient_handles_wait_for_a_killed_tracer.py`.
