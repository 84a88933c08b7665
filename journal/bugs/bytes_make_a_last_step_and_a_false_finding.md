# Bytes make a last step and a false finding

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** `--mpi-bytes` gave the ranks that sent after their last step one more step, and `report` blamed them for the time that they waited.

**Cause** Adding a count marked the step as begun, as adding a time does.

**Fix** Counts alone make no step after others, and are in the tail. A process that has ended no step at all still gets one.

**Test** `tests/bugs/counts/bytes_make_a_last_step_and_a_false_finding.py`, and `CountTest.ACountAfterTheLastStepMakesNoOtherAndIsInTheTail`.
