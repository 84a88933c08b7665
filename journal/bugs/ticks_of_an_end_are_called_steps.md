# The tick of an end was called a step

**Found by** An independent test of the report, by a model.

**How it showed** `info` said "finished after step 75" of a rank that ran 40 steps.

**Cause** The sentence for a departure did not look at how its block was cut.

**Fix** It says "tick" there, in `info`, `report` and the viewer.

**Test** `tests/bugs/report/ticks_of_an_end_are_called_steps.py`.
