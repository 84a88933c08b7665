# Periodic work that begins late or stops early was told as lasting the whole run

**Found by** An independent test of the operator's tools.

**How it showed** Output from step 400 on was "119 ms a step ... among steps 0-1270", for 150 ms. Output that comes more often from mid-run
was two findings of 96 steps, for 75.

**Cause** A period took its steps from all of the run, and the claim was their mean.

**Fix** A period has a first and a last step, which are fitted as the ends of a spell are.

**Test** `tests/bugs/report/late_output_dated_from_step_0.py` and `tests/bugs/report/changed_output_interval_told_twice.py`.
